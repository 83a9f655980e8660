package loadgen

import (
	"bytes"
	"fmt"
	"strconv"
)

// MinCartBytes holds a cart with no items.
const MinCartBytes = 64

// Cart is JSON that compresses as a shop's does: the same field names and a small
// vocabulary, around ids and prices that are random.
var Cart = Format{appendCart, cartID}

const cartHead = `{"version":`

var (
	cartStyles  = []string{"Spicy", "Grilled", "Crispy", "Smoked", "Classic", "Vegan", "Sweet", "Roasted", "Steamed", "Garlic", "Double", "Mini"}
	cartDishes  = []string{"noodles", "burrito", "dumplings", "pizza", "salad", "curry", "burger", "ramen", "falafel", "tacos", "risotto", "pancakes", "wings"}
	cartOptions = []string{"", `"large"`, `"no onions"`, `"extra cheese"`, `"sauce on the side"`, `"mild"`, `"gluten free","small"`}
)

func appendCart(dst []byte, salt, id uint64, size int) []byte {
	const tail = "]}"
	n, end := newNoise(salt, id), len(dst)+size
	pick := func(words []string) string { return words[n.next()%uint64(len(words))] }
	dst = fmt.Appendf(dst, `%s%d,"cart":"%012x","items":[`, cartHead, id, n.next()>>16)
	for comma := ""; ; comma = "," {
		before := len(dst)
		dst = fmt.Appendf(dst, `%s{"sku":"%010x","name":"%s %s","quantity":%d,"cents":%d,"options":[%s],"added":%d}`,
			comma, n.next()>>24, pick(cartStyles), pick(cartDishes), 1+n.next()%4, 199+n.next()%2800, pick(cartOptions), 1_800_000_000+n.next()%86400)
		if len(dst)+len(tail) <= end {
			continue
		}
		// Spaces would compress better than any real value, so a token takes up the rest if it can.
		dst = append(dst[:before], ']')
		if field := `,"token":"`; len(dst)+len(field)+len(`"}`) <= end {
			for dst = append(dst, field...); len(dst)+len(`"}`) < end; {
				dst = append(dst, "0123456789abcdef"[n.next()%16])
			}
			dst = append(dst, '"')
		}
		for len(dst) < end-1 {
			dst = append(dst, ' ')
		}
		return append(dst, '}')
	}
}

func cartID(value []byte, salt uint64, size int) (uint64, bool) {
	digits, _, _ := bytes.Cut(bytes.TrimPrefix(value, []byte(cartHead)), []byte(","))
	id, err := strconv.ParseUint(string(digits), 10, 64)
	return id, err == nil && bytes.Equal(value, appendCart(make([]byte, 0, size), salt, id, size))
}
