"""A MULTI of 700 EVALSHAs on one tag, with a script of 26 kB, the size of BullMQ's "add a job". The client sends about 60 kB.

Right: it runs, as on Valkey. It is far within the limits of 65,536 words and 15 MiB.
If `node` finds bullmq (NODE_PATH), a second case adds a flow of 600 children to a queue with a tag.
CONTROL=1 sends the same commands with the script's comment left out, and 100 children.
"""
from lib import *

SMALL = bool(CONTROL)
SCRIPT = "return redis.call('INCR', KEYS[1])" + ("" if SMALL else " --" + "x" * 26000)
FLOW = """
const flows = new (require("bullmq").FlowProducer)({ connection: { host: "127.0.0.1", port: +process.argv[1] } });
const children = Array.from({ length: +process.argv[2] }, (_, i) => ({ name: "payout", queueName: "{pay}", data: { i } }));
flows.add({ name: "report", queueName: "{pay}", children }).then(() => console.log("added"), e => console.log(e.message)).then(() => process.exit());
"""


def story():
    _, client = small_cluster(16)
    sha = client.insist("SCRIPT", "LOAD", SCRIPT)

    def transaction(keys):
        replies = client.pipeline([("MULTI",), *[("EVALSHA", sha, 1, key) for key in keys], ("EXEC",)])
        errors = [(i, reply) for i, reply in enumerate(replies) if isinstance(reply, Err)]
        expect(not errors, f"reply {errors[0][0]} of {len(replies)} is {errors[0][1]}" if errors else "")
        return f"{len(keys)} ran"

    def flow():
        said = subprocess.run(["node", "-e", FLOW, str(client.port), "100" if SMALL else "600"], capture_output=True, text=True, timeout=60).stdout.strip()
        expect(said == "added", said)
        return said
    cases = {"one tag": lambda: transaction(["{a}n"] * 700)}
    if shutil.which("node") and subprocess.run(["node", "-e", "require('bullmq')"], capture_output=True).returncode == 0:
        cases["BullMQ flow"] = flow
    return every_case(cases)


check(story)
