"""An order goes through a gateway as the manual writes it: MULTI, ONCE t, DECR stock, INCRBY credit 500, EXEC.
The Go client repeats it with that token. A second order goes the other way round. There is no fault.

Right: each repeat gives every command its first reply. Wrong: the replies are shifted by one.
CONTROL=1 puts the ONCE last. It needs Go, and must be run in a checkout."""
import os
import subprocess

import lib

PROGRAM = """package main

import ("context"; "fmt"; "os"; "github.com/spotkv/spotkv/client")

func main() {
	ctx := context.Background()
	kv, err := client.Dial(ctx, client.Options{Seeds: os.Args[1:2]})
	if err != nil { panic(err) }
	replies, err := kv.Once(os.Args[2], 0).Transaction(ctx, []string{"DECR", "stock"}, []string{"INCRBY", "credit", "500"})
	if err != nil { panic(err) }
	fmt.Print(replies)
}
"""


def story():
    fleet, client = lib.small_cluster(4)
    with open(fleet.path("order.go"), "w") as source:
        source.write(PROGRAM)
    lib.system("go", "build", "-o", fleet.path("order"), fleet.path("order.go"))
    at = 2 if os.environ.get("CONTROL") else 0

    def by_go(token):
        return subprocess.run([fleet.path("order"), fleet.seeds, token], capture_output=True, text=True, check=True).stdout

    def by_gateway(token):
        commands = [("DECR", "stock"), ("INCRBY", "credit", 500)]
        commands.insert(at, ("ONCE", token))
        lib.need(isinstance(replies := client.pipeline([("MULTI",), *commands, ("EXEC",)])[-1], list), replies)
        del replies[at]
        return f"[{replies[0]} {replies[1]}]"

    def order(token, first, second):
        one, two = first(token), second(token)
        lib.expect(one == two, f"stock and credit were {one}, and the repeat says {two}")
        return one
    lib.save(client, {"stock": 100})
    return lib.every_case({"gateway, then Go": lambda: order("t1", by_gateway, by_go), "Go, then gateway": lambda: order("t2", by_go, by_gateway)})


lib.check(story)
