package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
)

var cartText = []byte(strings.Repeat(`{"sku":"4f1c09be27","name":"Smoked ramen","quantity":2,"cents":1349,"options":["mild"]},`, 12))

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func packetOf(body []byte, crossesZones bool) []byte {
	return new(Sender).Append(nil, &Frame{Requests: []Request{{Seq: 1, Body: body}}, CrossesZones: crossesZones}, always)
}

func TestOnlyTextBetweenZonesIsCompressed(t *testing.T) {
	for name, body := range map[string][]byte{"text": cartText, "noise": noise(1024), "short": cartText[:60], "rare letters": bytes.Repeat([]byte("~^"), 500)} {
		near, far := packetOf(body, false), packetOf(body, true)
		if len(near) < len(body) || (name == "text" && len(far) > len(near)*7/10) || (name != "text" && !bytes.Equal(far, near)) {
			t.Errorf("%s: %d bytes take %d in a zone, and %d between zones", name, len(body), len(near), len(far))
		}
	}
}

func TestCompressedFramesKeepTheirPlaceInTheStream(t *testing.T) {
	var frames []*Frame
	for i, body := range [][]byte{cartText, noise(500), append(noise(100), cartText...), noise(LargeBytes), cartText} {
		frames = append(frames, &Frame{Requests: []Request{{Seq: uint64(i), Body: body}}, CrossesZones: true})
	}
	arrived, _ := carry(t, 1<<20, frames...)
	for _, f := range arrived {
		if q := f.Requests[0]; !bytes.Equal(q.Body, frames[q.Seq].Requests[0].Body) {
			t.Errorf("request %d has changed", q.Seq)
		}
	}
	if len(arrived) != len(frames) {
		t.Errorf("%d of %d frames arrived", len(arrived), len(frames))
	}
}

func TestARightGuessAtASecretIsNoShorter(t *testing.T) {
	size := func(guess string) int {
		return len(packetOf(append([]byte(`{"token":"9f3a61c0d2b7e845","note":"`+guess+`"}`), cartText...), true))
	}
	if right, wrong := size("9f3a61c0d2b7e845"), size("548e7b2d0c16a3f9"); right != wrong {
		t.Errorf("the right guess takes %d bytes, and a wrong one %d", right, wrong)
	}
}

// A new library, or a new table, must still read what other builds send.
func TestTheCodeStaysTheSame(t *testing.T) {
	short, _ := hex.DecodeString("5e773494599b7c5d90f3bba3def7d4d3973531478bce1f4dc46f36a5e419b77527e18bdeb755f0fb5a11e4f0c5ea35f67df89aba558f8e44bef7baa3a1ccdae4eb829cdf1df5bea79ebeac89395a74fe68227e13")
	if body, err := expand(short, leastCompressed); err != nil || !bytes.Equal(body, cartText[:leastCompressed]) {
		t.Errorf("got %q, %v; want the text that is now sent as %x", body, err, compress(bytes.Clone(cartText[:leastCompressed])))
	}
}

func TestABadCompressedFrameIsRefused(t *testing.T) {
	short := compress(bytes.Clone(cartText))
	for _, size := range []int{len(short), len(cartText) - 1, len(cartText) + 1, MaxFrameBytes} {
		packet := append(appendSum(codec.AppendUints(nil, uint64(len(short))<<1|1, compressedID, uint64(size)), 0, short), short...)
		if _, err := new(Receiver).Next(bytes.NewBuffer(packet)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("with a size of %d: %v", size, err)
		}
	}
}

func BenchmarkAFrameOf1KiB(b *testing.B) {
	for name, body := range map[string][]byte{"text": cartText, "noise": noise(len(cartText))} {
		for way, crosses := range map[string]bool{"in a zone": false, "between zones": true} {
			b.Run(name+" "+way, func(b *testing.B) {
				f, packet := &Frame{Requests: []Request{{Body: body}}, CrossesZones: crosses}, []byte(nil)
				for b.Loop() {
					packet = new(Sender).Append(packet[:0], f, always)
					if _, err := new(Receiver).Next(bytes.NewBuffer(packet)); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
