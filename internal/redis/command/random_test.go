package command_test

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// Each request is the first of its evaluator, and all run at the same time.
func TestANodesEvaluatorsDrawApart(t *testing.T) {
	newEvaluator := command.Evaluators(script.New)
	for _, draw := range [][]string{
		{"EVAL", "return {math.random(2^30), math.random(2^30), math.random(2^30), math.random(2^30)}", "0"},
		{"SRANDMEMBER", "s", "20"},
		{"SPOP", "s", "20"},
	} {
		seen := map[string]bool{}
		for range 10 {
			call, _ := callOn(rows.Empty{}, eval.Long)
			reply := string(newEvaluator().Evaluate(call, command.Body(repeat("SADD s", "#", 100, 0, 1), draw)))
			if seen[reply] {
				t.Fatalf("%s gave %q twice", draw[0], reply)
			}
			seen[reply] = true
		}
	}
}
