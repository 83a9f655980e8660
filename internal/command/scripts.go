package command

import (
	"crypto/sha1"
	"encoding/hex"

	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/resp"
)

// ScriptSHA returns the name by which EVALSHA knows a script.
func ScriptSHA(source []byte) string {
	sum := sha1.Sum(source)
	return hex.EncodeToString(sum[:])
}

// LoadScript checks a script and stores it, hidden from users, for all gateways.
func (k Keyspace) LoadScript(source []byte) (sha string, err error) {
	sha = ScriptSHA(source)
	_, err = k.Ask(k.Spec.ShardOf(cluster.Hash([]byte(sha))), true, Args{[]byte("_load"), source})
	return sha, err
}

// Script returns a stored script, or nil.
func (k Keyspace) Script(sha string) ([]byte, error) {
	if len(sha) != 2*sha1.Size {
		return nil, nil
	}
	v, err := k.Ask(k.Spec.ShardOf(cluster.Hash([]byte(sha))), false, Words("_script", sha))
	if v.Kind != resp.Bulk {
		return nil, err
	}
	return v.Text, err
}

// putScript is "_load source".
func putScript(x *request, args Args) error {
	//COMPILE
	h, err := x.loadRow(scriptRows, []byte(ScriptSHA(args[1])))
	if err != nil {
		return err
	}
	if !h.exists() {
		x.replace(&h, args[1])
	}
	return x.ok()
}

// getScript is "_script sha".
func getScript(x *request, args Args) error {
	h, err := x.loadRow(scriptRows, args[1])
	if err != nil {
		return err
	}
	return get(x, h, nil)
}

// unknownScript is EVALSHA, which reaches a shard only if the gateway found no source.
func unknownScript(*request, Args) error { return resp.Error("NOSCRIPT No matching script.") }

func evalScript(bool) func(*request, Args) error {
	return func(*request, Args) error { return Errorf("scripts are not supported") }
}
