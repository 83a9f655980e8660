"""A gateway with --successor gets SIGTERM, and is not started again. Its successor is up all along.

Right: go-redis under the name movable, which the manual says is moved there, goes on being served. The two gateways have different ports.
BOTH=1 gives the second gateway a --successor too. CONTROL=1 sends no SIGTERM.
It needs `go` with go-redis v9.24.1.
"""
import lib
from lib import *

GO = """package main

import ("context"; "fmt"; "io"; "os"; "time"; "github.com/redis/go-redis/v9")

func main() {
	kv := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1], ClientName: "movable"})
	for i := range 12 {
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				fmt.Println(kv.HSet(context.Background(), fmt.Sprint("cart:", i), "tea", 1).Err() == nil)
			}
		}()
	}
	io.Copy(io.Discard, os.Stdin)
}
"""


def application(*words):
    p, calls = subprocess.Popen([*map(str, words)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True), []
    p.ends_by = signal.SIGKILL
    lib._processes.append(p)
    threading.Thread(target=lambda: [calls.append((time.monotonic(), line.strip() == "true")) for line in p.stdout], daemon=True).start()
    return calls


def story():
    fleet, _ = small_cluster(16)
    os.mkdir(folder := fleet.path("app"))
    open(folder + "/main.go", "w").write(GO)
    for step in "go mod init app", "go get github.com/redis/go-redis/v9@v9.24.1", "go build -o app .":
        need(subprocess.run(step.split(), cwd=folder, capture_output=True).returncode == 0, step + " failed")
    a, b, seeds = free_port(), free_port(), fleet.addresses(fleet.awake())
    fleet.start("a", "gateway", "--listen", f"127.0.0.1:{a}", "--seed", seeds, "--successor", f"127.0.0.1:{b}")
    fleet.start("b", "gateway", "--listen", f"127.0.0.1:{b}", "--seed", seeds, *(["--successor", f"127.0.0.1:{a}"] if os.environ.get("BOTH") else []))
    need(all(Client(port).insist("GET", "x") is None for port in (a, b)), "the gateways do not serve")
    apps = {"go-redis": application(folder + "/app", a)}
    time.sleep(3)
    need(all(calls and all(ok for _, ok in calls) for calls in apps.values()), "the applications do not run")
    began = time.monotonic()
    if not CONTROL:
        fleet.send(signal.SIGTERM, "a")
    time.sleep(20)
    need(Client(b)("SET", "x", 1) == "OK", "the successor does not serve")

    def verdict(calls):
        late = [ok for at, ok in calls if at > began + 10]
        words = f"{late.count(False)} of {len(late)} calls failed from 10 to 20 s after"
        expect(late and all(late), words)
        return words
    return every_case({name: lambda calls=calls: verdict(calls) for name, calls in apps.items()})


check(story)
