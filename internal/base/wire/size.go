package wire

// Size estimates what a frame takes on a link, with its packet's headers.
func (f *Frame) Size() int {
	n := 120 + 16*(len(f.Shard)+len(f.Requests)+len(f.Replies)) + 128*len(f.Control)
	for i := range f.Shard {
		for _, e := range f.Shard[i].Entries {
			n += 4 + len(e.Data)
		}
	}
	for i := range f.Requests {
		n += len(f.Requests[i].Body)
	}
	for i := range f.Replies {
		n += len(f.Replies[i].Body)
	}
	return n
}
