package gateway

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/acl"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestCategoriesMatchValkey(t *testing.T) {
	valkey := startValkey(t)
	for _, name := range slices.Concat(command.CommandsIn("fast"), command.CommandsIn("slow")) {
		info := valkey.do("command", "info", name).Items[0]
		for _, category := range command.Categories() {
			if len(info.Items) == 0 {
				break // it is spotkv's own
			}
			want := slices.ContainsFunc(info.Items[6].Items, func(v resp.Value) bool { return string(v.Text) == "@"+category })
			if slices.Contains(command.CommandsIn(category), name) != want {
				t.Errorf("in Valkey, that %s is in @%s is %v", name, category, want)
			}
		}
	}
}

func drawRules(random *rand.Rand) (rules []string) {
	for _, choices := range []string{
		"+@all +@all allcommands +@read +@write +@fast", "-@write -@slow +@write +@stream +@pubsub +@geo -xgroup|create +xinfo|groups -GET +select|0 -@hash +eval",
		"+@read -@dangerous +xgroup -object +@scripting -select", "~{t}* %R~{t}* %W~{t}* ~*1 %r~*2", "%W~*1 %R~*[ab] %RW~*2 ~? %W~{t}*", "~x ~x %R~* %W~* allkeys resetkeys",
		"&a* &a &news &? allchannels resetchannels",
	} {
		words := strings.Fields(choices)
		rules = append(rules, words[random.IntN(len(words))])
	}
	return rules
}

func TestRightsMatchValkey(t *testing.T) {
	valkey, random := startValkey(t), rand.New(rand.NewPCG(*firstSeed, 0))
	all := slices.Concat(templates, collectionTemplates, outsideTemplates, placeTemplates, streamTemplates, subscriberTemplates, publisherTemplates, topicTemplates)
	verdicts := map[string]int{}
	for range 10 * *seeds {
		rules := drawRules(random)
		if random.IntN(3) == 0 {
			rules = append(rules, "("+strings.Join(drawRules(random), " ")+")")
		}
		users, err := acl.Parse("user u on >p "+strings.Join(rules, " "), 0)
		if v := valkey.do(slices.Concat([]string{"acl", "setuser", "u", "reset", "on", ">p"}, rules)...); err != nil || v.Err() != nil {
			t.Fatalf("%q gave %v, and in Valkey %v", rules, err, v)
		}
		listed := strings.NewReplacer(" sanitize-payload", "", " alldbs", "").Replace(string(valkey.do("acl", "list").Items[1].Text))
		if users["u"].String() != listed {
			t.Errorf("%q is listed as\n%v, want\n%s", rules, users["u"], listed)
		}
		for range 150 {
			args := drawFrom(random, all)
			spec, err := command.Find(command.Words(args...))
			want := valkey.do(append([]string{"acl", "dryrun", "u"}, args...)...)
			// The first four need no right, and docs/security.md says why the others need more than in Valkey.
			if err != nil || want.Err() != nil || slices.Contains(strings.Fields("auth hello reset quit flushdb flushall hgetex xreadgroup xclaim xautoclaim"), spec.Name) {
				continue
			}
			// In Valkey %R~* does not fit the empty name. A command that is malformed may have other keys there.
			if keys, _ := spec.KeysIn(command.Words(args...)); slices.Contains(args, "") ||
				(spec.Keys.Movable() && (len(keys) == 0 || valkey.do(append([]string{"command", "getkeys"}, args...)...).Err() != nil)) {
				continue
			}
			if spec.Name == "pfmerge" && len(args) == 2 { // Valkey then checks no key at all
				continue
			}
			verdict := "OK"
			if denial := users["u"].Check(spec, command.Words(args...)); denial != nil {
				verdict = denial.Reason
			}
			if verdicts[verdict]++; !strings.HasSuffix(string(want.Text), verdict) {
				t.Fatalf("with %q, %.40q gets %s, want %v", rules, args, verdict, want)
			}
		}
	}
	if t.Log(verdicts); len(verdicts) != 4 {
		t.Error("some verdict never came up")
	}
}
