"""Two founded cells whose running times are an hour apart."""
import skew
from cells import *

AHEAD = {f"n{i}" for i in range(1, 10, 2)}  # one of each pool, so most of one cell


class Skewed(Cells):
    def start(self, name, *words, **variables):
        skew.step(self.path(name + ".clock"), 3600 if name in AHEAD else 0)
        with open(self.path(name + ".log"), "a") as log:
            p = skew.popen([self.binary, *map(str, words)], self.path(name + ".clock"), netns=f"/run/netns/{name}",
                           stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**self.environment, **variables})
        p.ends_by, self.processes[name] = signal.SIGKILL, p
        lib._processes.append(p)


def parted_cells():
    """Returns the cluster, whose wall clocks are right again, and the machines of the cell that is behind and of the one ahead."""
    m = Skewed(12, founding=(), pools=POOLS[:5], each=2, cells=2)
    need(within(20, lambda: "running times differ" in m.command("status").stdout), "the cells have one time")
    for name in AHEAD:
        skew.step(m.path(name + ".clock"), 0)
    time.sleep(4)
    return m, *sorted((m.cell(0), m.cell(1)), key=lambda names: len(AHEAD.intersection(names)))
