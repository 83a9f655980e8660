module github.com/spotkv/spotkv

go 1.26.8

require (
	github.com/alecthomas/kong v1.17.0
	github.com/anishathalye/porcupine v1.3.1
	github.com/cespare/xxhash/v2 v2.3.0
	github.com/fxamacker/cbor/v2 v2.10.0
	github.com/tidwall/btree v1.8.2
	go.etcd.io/raft/v3 v3.7.0
	golang.org/x/sync v0.25.0
	golang.org/x/sys v0.51.0
)

require (
	github.com/dustin/go-humanize v1.1.0
	github.com/gammazero/deque v1.2.6
	github.com/hashicorp/golang-lru/v2 v2.0.7
	github.com/vishvananda/netlink v1.3.1
	github.com/vishvananda/netns v0.0.5
	go.yaml.in/yaml/v3 v3.0.6
)

require github.com/yuin/gopher-lua v1.1.2

require (
	github.com/bits-and-blooms/bitset v1.30.3
	github.com/x448/float16 v0.8.4 // indirect
	google.golang.org/protobuf v1.36.11
)
