package mqtt

import (
	"fmt"
	"strings"
	"testing"
)

// Each message is a topic, a value and a quality. The last one is judged, also by a station that has just restarted.
func TestNumericQualityIsJudgedByAllThatItsBrokerHasShown(t *testing.T) {
	for name, c := range map[string]struct {
		messages string
		believed bool
	}{
		"a tag that was never reached":            {"a 0 0, a 0 0", false},
		"one beside a classic tag":                {"b 480 192, a 0 0", false},
		"a cached value beside a classic tag":     {"a 480 0, b 7 192, a 480 0", false},
		"one beside a tag whose 1 is good":        {"b 7 1, a 480 0", false},
		"one that its gateway then forgets":       {"b 7 192, a 480 0, a 0 0, a 0 0", false},
		"one that comes again after a null":       {"b 7 192, a 480 0, a null 0, a 480 0, a 480 0", false},
		"a lost tag among two kinds of gateway":   {"b 7 0, b 8 0, c 7 192, a 0 0", false},
		"a steady value whose 0 is good":          {"a 480 0", true},
		"a feeder that is switched off":           {"a 480 0, a 0 0", true},
		"an idle feeder beside a loaded one":      {"a 0 0, b 480 0, a 0 0", true},
		"a live value beside a classic tag":       {"b 7 192, a 480 0, a 481 0, a 0 0", true},
		"a breaker beside a classic tag":          {"b 7 192, a 1 0, a 0 0, a 1 0, a 1 0", true},
		"a bad code with limit bits":              {"b 7 192, a 480 3", false},
		"a percentage that began at 0":            {"a 0 0, a 480 100, a 480 0", false},
		"an uncertain classic code":               {"a 480 85", false},
		"one among two kinds of gateway":          {"b 7 95, c 7 192, a 480 85", false},
		"a bad classic code beside a percentage":  {"b 7 95, a 480 24", false},
		"a percentage beside another":             {"b 7 95, a 480 85", true},
		"one that has varied, near a classic tag": {"b 7 192, a 480 100, a 480 80", true},
		"one that falls to nothing":               {"a 480 95, a 480 0", false},
		"one that was only ever like a code":      {"b 7 95, a 480 85, a 480 0", false},
		"flags that come and go":                  {"a 480 0, a 480 48, a 480 0", true},
		"flags that come first":                   {"a 480 48, a 481 0, a 482 0", true},
		"a last change as a percentage ends":      {"a 480 95, a 481 0", false},
		"flags beside a percentage":               {"b 7 95, a 480 0, a 480 64", false},
	} {
		sources, messages := []string{"mqtt://b/a?json=v", "mqtt://b/b?json=v", "mqtt://b/c?json=v"}, strings.Split(c.messages, ", ")
		publish := func(y *yard, message string) {
			words := strings.Fields(message)
			y.tell(Received, publication(words[0], fmt.Appendf(nil, `{"v": %s, "quality": %s}`, words[1], words[2])))
		}
		first, restarted := newYard(sources...), newYard(sources...)
		for _, message := range messages {
			publish(first, message)
		}
		restarted.Memory = first.Memory
		publish(restarted, messages[len(messages)-1])
		for _, y := range []*yard{first, restarted} {
			if got := y.shown(sources[0]); strings.HasSuffix(got, " of 0s") != c.believed {
				t.Errorf("%s gave %s", name, got)
			}
		}
	}
}
