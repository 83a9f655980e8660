package serve

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/eval"
)

// EventKinds returns the Kinds of the shard's eval.Notifying.
func (l *Ledger) EventKinds() uint16 { return l.Outbox.kinds() }

// SetNotifying changes that outside the log, which only a recovery may.
func (l *Ledger) SetNotifying(setting eval.Notifying) {
	if setting.Kinds != l.EventKinds() {
		l.Outbox = cmp.Or(l.Outbox.clone(), &Outbox{})
		l.Outbox.Notifying = setting
	}
}
