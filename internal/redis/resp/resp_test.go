package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
)

// transcript lists the commands and errors in a stream, and the most memory held.
func transcript(src io.Reader, limits Limits) (events string, most int) {
	r := Reader{Limits: limits}
	for {
		args, err := r.Next()
		switch {
		case errors.Is(err, ErrTooLarge):
			events += "large;"
		case err != nil:
			return events + err.Error(), most
		case args != nil:
			events += fmt.Sprintf("%q;", args)
		case r.Fill(src) != nil:
			return events, most
		}
		most = max(most, cap(r.buf))
	}
}

var streams = map[string]string{
	"*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$4\r\na\r\nb\r\n":       `["GET" ""];["a\r\nb"];`,
	"PING\r\n\r\n*0\r\n*-1\r\n  get\tk \n":                      `["PING"];["get" "k"];`,
	`set "a b\x41\n" 'it\'s' ""` + "\n":                         `["set" "a bA\n" "it's" ""];`,
	"*1\r\n$3\r\nGE":                                            ``,
	"*1\r\n$41\r\n" + strings.Repeat("*1\n", 13) + "xy\r\nok\n": `large;["ok"];`,
	"*5\r\n" + strings.Repeat("$1\r\na\r\n", 5) + "ok\n":        `large;["ok"];`,
	"get \"open\n":          "ERR Protocol error: unbalanced quotes in request",
	"*x\r\n":                "ERR Protocol error: invalid multibulk length",
	"*1\r\n$-1\r\n":         "ERR Protocol error: invalid bulk length",
	"*1\r\n$9999999999\r\n": "ERR Protocol error: invalid bulk length",
	"*1\r\n:1\r\n":          "ERR Protocol error: expected '$', got ':'",
}

var small = Limits{Args: 4, Bytes: 40}

func TestReader(t *testing.T) {
	for stream, want := range streams {
		if got, _ := transcript(strings.NewReader(stream), small); got != want {
			t.Errorf("%q: got %s, want %s", stream, got, want)
		}
	}
}

func TestReaderKeepsNothingOfWhatItRefuses(t *testing.T) {
	huge := AppendCommand(nil, "set", "k", strings.Repeat("v", 8<<20))
	got, most := transcript(bytes.NewReader(append(huge, "ok\n"...)), small)
	if got != `large;["ok"];` || most > BufferBytes {
		t.Errorf("got %s, holding %d bytes", got, most)
	}
	got, most = transcript(strings.NewReader(strings.Repeat("x", 8<<20)), small)
	if !strings.Contains(got, "too big inline") || most > 2*maxLine {
		t.Errorf("got %s, holding %d bytes", got, most)
	}
}

func FuzzReaderIgnoresPacketBoundaries(f *testing.F) {
	for stream := range streams {
		f.Add([]byte(stream))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		whole, _ := transcript(bytes.NewReader(stream), small)
		if split, _ := transcript(iotest.OneByteReader(bytes.NewReader(stream)), small); split != whole {
			t.Errorf("whole: %s\nsplit: %s", whole, split)
		}
	})
}

func FuzzParseAgreesWithCut(f *testing.F) {
	f.Add(AppendInt(AppendBulk(RESP3.AppendMap(nil, 1), "k"), -1))
	f.Add(RESP2.AppendNil(AppendError(AppendArray(nil, 2), Error("ERR two\r\nlines"))))
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, rest, err := Parse(b); err == nil {
			if _, cutRest, err := Cut(b); err != nil || len(cutRest) != len(rest) {
				t.Errorf("Parse leaves %q, Cut leaves %q and %v", rest, cutRest, err)
			}
		}
	})
}

func FuzzParseIntTakesOnlyCanonicalDecimals(f *testing.F) {
	for _, text := range []string{"0", "-0", "01", "+1", "", "-", "9223372036854775807", "9223372036854775808", "-9223372036854775808", "-9223372036854775809"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, _ := strconv.ParseInt(text, 10, 64)
		if got, ok := ParseInt([]byte(text)); ok != (strconv.FormatInt(want, 10) == text) || (ok && got != want) {
			t.Errorf("%q gave %d, %v", text, got, ok)
		}
	})
}

func TestTheBufferGrowsOnlyWhileATrustedClientFloodsIt(t *testing.T) {
	for limit, want := range map[int]int{1 << 20: floodBytes, BufferBytes / 2: BufferBytes} {
		r := Reader{Limits: Limits{Args: 10, Bytes: limit}}
		sizeAfter := func(pings int) int {
			for src := strings.NewReader(strings.Repeat("PING\r\n", pings)); r.Fill(src) == nil; {
				for args, _ := r.Next(); args != nil; args, _ = r.Next() {
					pings--
				}
				if src.Len() == 0 {
					break
				}
			}
			if pings != 0 {
				t.Fatalf("%d commands were lost", pings)
			}
			return r.Size()
		}
		if flooded, calm := sizeAfter(BufferBytes), sizeAfter(1); flooded != want || calm != BufferBytes {
			t.Errorf("with a limit of %d: %d bytes in a flood and %d after", limit, flooded, calm)
		}
	}
}
