"""jedis_sync_hides_refusals.py without Java. Six threads save carts as Jedis's `sync()` does: with a timeout of 2 s, no resend, and no look at the replies.
The nodes stall four times for 4 s, while another service writes other keys through the same gateway.

Right: each cart whose pipeline was answered exists. CONTROL=1 leaves the stalls out."""
from lib import *


def story():
    fleet, client = small_cluster(8)
    stalled = () if CONTROL else ("n1", "n2", "n3", "n4")
    saved, ended = [], threading.Event()

    def shop(customer):
        own = Client(client.port, timeout=2, patient=True)
        while not ended.wait(random.random() * 0.3):
            cart = f"cart:{customer}:{uuid.uuid4().hex}"
            replies = own.pipeline([("HSET", cart, "tea", 1), ("EXPIRE", cart, 3600)])
            if not any(isinstance(reply, Err) and reply.startswith("LOST") for reply in replies):
                saved.append(cart)
    shops = [threading.Thread(target=shop, args=(customer,), daemon=True) for customer in range(6)]
    for thread in shops:
        thread.start()
    with Load(client.port, [("SET", f"other:{i}", 1) for i in range(24)]):
        for which in (signal.SIGCONT, signal.SIGSTOP) * 4 + (signal.SIGCONT,):
            fleet.send(which, *stalled)
            time.sleep(4)
    ended.set()
    for thread in shops:
        thread.join()
    need(len(saved) > 100, "too few pipelines were answered")
    absent = [cart for cart in saved if client.insist("EXISTS", cart) == 0]
    expect(not absent, f"the pipelines of {len(saved)} carts were answered, and {len(absent)} of those do not exist")
    return f"all {len(saved)} carts exist"


check(story)
