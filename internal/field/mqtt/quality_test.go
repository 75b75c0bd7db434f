package mqtt

import (
	"fmt"
	"strings"
	"testing"
)

// Each message is a value and a quality. The last one is judged.
func TestNumericQualityCountsOnlyIfItsSourceSaysWhichIsGood(t *testing.T) {
	for _, c := range []struct{ options, messages, want string }{
		{"", "22 0", "good=192"},
		{"", "22 0, 23 0, 24 0", "good=192"},
		{"", "22 1", "good=192"},
		{"", "22 192", "good=192"},
		{"", `22 "0"`, "good=192"},
		{"", `22 {"code":0}`, "good=192"},
		{"&quality=quality", "22 0", "good=192"},
		{"", `22 {"code":0,"symbol":"Good"}`, "22 of"},
		{"&quality=none", "22 0", "22 of"},
		{"&quality=quality&good=0", "0 0", "0 of"},
		{"&quality=quality&good=192", "22 192", "22 of"},
		{"&quality=quality&good=192", "22 192, 22 0", "not good"},
		{"&quality=quality&good=192,216", "22 216", "22 of"},
		{"&quality=quality&good=192,216", "22 21", "not good"},
	} {
		text := "mqtt://b/t?json=v" + c.options
		y := newYard(text)
		for message := range strings.SplitSeq(c.messages, ", ") {
			value, quality, _ := strings.Cut(message, " ")
			y.tell(Received, publication("t", fmt.Appendf(nil, `{"v": %s, "quality": %s}`, value, quality)))
		}
		if got := y.shown(text); !strings.Contains(got, c.want) {
			t.Errorf("with %q, %s gave %s, want %s", c.options, c.messages, got, c.want)
		}
	}
}
