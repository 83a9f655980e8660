package disk

// Whole is a Disk that can tell at once that no span is Damaged.
type Whole interface {
	Whole() bool
}
