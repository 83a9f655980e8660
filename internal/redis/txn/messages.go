package txn

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Celery stores a result and publishes it in one transaction. Its client subscribes, reads the key, and waits if that is missing.
// The read can miss it until the key's shard has its try, and a subscriber gets only the messages that are dated after it came (pubsub/joining.go).
// An exchange dates them by its own try, and again by a prompt commit. So after slow tries the gateway has it date them before it decides.

// redateMessages returns those calls, for an attempt whose last round was that of its tries. Whatever becomes of them, the attempt goes on.
func (a *attempt) redateMessages() (asks []ask) {
	if !a.locking || a.decisive != nil || a.stream.c.mono()-a.roundBegan < wire.PromptCommit/2 {
		return nil
	}
	logged := a.logged()
	for _, p := range logged {
		if len(logged) == 1 || !slices.ContainsFunc(p.tags.list(), command.IsExchange) {
			continue
		}
		glance := wire.Step{Kind: wire.Glance, ID: a.step.ID, Body: command.Body([]string{"ping"})}
		call := router.Call{To: p.hashes, AtLeader: true, Brief: true, Patience: router.Exempt, Fencing: router.Unfenced, Body: glance.Append(nil)}
		asks = append(asks, ask{Call: call, part: p, take: func(router.Result) {}})
	}
	return asks
}
