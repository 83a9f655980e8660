"""half_close_drops_writes.py, with pipelines of 5,000 SETs, while four other clients read keys of their own as fast as the gateway answers.

Right: of ten such pipelines, at least eight apply whole. A stall or a chance match of two keys may still refuse one. The control keeps its sending side open."""
import multiprocessing

from half_close_drops_writes import play
from lib import *


def read_for_ever(port):
    client = Client(port)
    client("CLIENT", "SETNAME", "impatient:unordered")
    while True:
        client.pipeline([("GET", f"other:{random.getrandbits(40)}") for _ in range(200)])


def story():
    _, client = small_cluster(16, nodes=5)
    readers = [multiprocessing.get_context("fork").Process(target=read_for_ever, args=(client.port,), daemon=True) for _ in range(4)]
    for reader in readers:
        reader.start()
    time.sleep(2)
    wrong = [finding for n in range(10) if (finding := play(client.port, 5000, b"k%d" % n))]
    for reader in readers:
        reader.kill()
    expect(len(wrong) <= 2, f"{len(wrong)} of 10 pipelines were cut short: {wrong[:1]}")
    return f"{10 - len(wrong)} of 10 pipelines applied whole"


check(story)
