package dedup

import (
	"bytes"
	"strings"
	"testing"
)

func TestAReplyIsQuotedOnlyIfItsRequestHasAllOfIt(t *testing.T) {
	old := strings.Repeat("0123456789", 100)
	request := []byte("SET k new IFEQ " + old + " GET")
	for reply, quoted := range map[string]bool{
		"$1000\r\n" + old + "\r\n": true, "$1001\r\n" + old + "x\r\n": false, "+OK\r\n": false, "": false, "\x00\x01\x02": false,
	} {
		kept := Quote([]byte(reply), request)
		if got, ok := Unquote(kept, request); !ok || !bytes.Equal(got, []byte(reply)) || (len(kept) < len(reply)) != quoted {
			t.Errorf("%.20q is kept in %d bytes, and comes back as %.20q, %t", reply, len(kept), got, ok)
		}
		if _, ok := Unquote(kept, nil); ok == quoted {
			t.Errorf("%.20q without its request's body: %t", reply, ok)
		}
	}
}
