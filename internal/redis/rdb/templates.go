package rdb

import "strconv"

// From Redis 8.10 a file may list the field names of like hashes once, as a template. Such a hash is then the
// template's number, and a value for each of its fields.

// template is the fields of some hashes. It is tooLong if one of them was passed over.
type template struct {
	fields  [][]byte
	tooLong bool
}

func (d *decoder) readTemplate() {
	var t template
	number := d.length()
	d.times(func() { t.fields = append(t.fields, d.string()) })
	if _, known := d.templates[number]; known {
		d.corrupt("the template %d comes twice", number)
	} else if d.templates == nil {
		d.templates = map[uint64]template{}
	}
	t.tooLong = d.tooLong
	d.templates[number] = t
}

func (d *decoder) fieldsOf(number uint64) [][]byte {
	t, known := d.templates[number]
	if !known {
		d.corrupt("a hash has the unknown template %d", number)
	}
	d.tooLong = d.tooLong || t.tooLong
	return t.fields
}

func (d *decoder) templatedHash() {
	for _, field := range d.fieldsOf(d.length()) {
		d.emit(Member{Name: field, Value: d.string()})
	}
}

func (d *decoder) templatedListpack() {
	b := d.string()
	if d.err != nil || d.tooLong {
		return
	}
	var fields [][]byte
	numbered := false
	ok := listpack(b, func(item []byte) bool {
		if !numbered {
			number, err := strconv.ParseUint(string(item), 10, 64)
			fields, numbered = d.fieldsOf(number), true
			return err == nil
		} else if len(fields) == 0 {
			return false
		}
		d.emit(Member{Name: fields[0], Value: item})
		fields = fields[1:]
		return d.err == nil
	})
	if !ok || !numbered || len(fields) > 0 {
		d.corrupt("a packed hash does not fit its template")
	}
}
