package rdb

// No value says how long it is, so passing over one means walking through it.

// skipArray passes over an array's count, its place for inserts if it has one, and its indexes and tagged values.
func (d *decoder) skipArray() {
	const stringTag, integerTag, doubleTag, shortStringTag = 0, 1, 2, 3
	count := d.length()
	if d.length() != 0 {
		d.length()
	}
	for ; count > 0 && d.err == nil; count-- {
		d.length()
		switch tag := d.length(); tag {
		case stringTag, shortStringTag:
			d.string()
		case integerTag, doubleTag:
			d.skip(8)
		default:
			d.corrupt("an array's value has the tag %d", tag)
		}
	}
}

// skipModule passes over a module's id and its tagged items.
func (d *decoder) skipModule() {
	const end, signedTag, unsignedTag, floatTag, doubleTag, stringTag = 0, 1, 2, 3, 4, 5
	for d.length(); d.err == nil; {
		switch tag := d.length(); tag {
		case end:
			return
		case signedTag, unsignedTag:
			d.length()
		case floatTag:
			d.skip(4)
		case doubleTag:
			d.skip(8)
		case stringTag:
			d.string()
		default:
			d.corrupt("a module's item has the tag %d", tag)
		}
	}
}
