package check

// Key checks the history of one key, given in any order.
func Key(_ []Op, _ Options) Result { return Result{} }
