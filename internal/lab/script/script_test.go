package script

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestARefusalWaitsOnlyForTheTriesBeforeIt(t *testing.T) {
	answer, shed := &api.Reply{Status: api.Answer}, &api.Reply{Status: api.Refusal, Reason: api.Overloaded}
	wide, tight := &api.Reply{Status: api.Refusal, Reason: api.TooSlow, High: 9}, &api.Reply{Status: api.Refusal, Reason: api.Unreachable, High: 1}
	type end struct {
		try   int
		reply *api.Reply
	}
	for name, c := range map[string]struct {
		ends []end
		want *api.Reply
	}{
		"the first refuses":      {[]end{{0, wide}}, wide},
		"the last answers":       {[]end{{2, answer}}, answer},
		"the first answers last": {[]end{{2, wide}, {1, wide}, {0, answer}}, answer},
		"the first refuses last": {[]end{{2, wide}, {0, tight}}, tight},
		"the first fails":        {[]end{{1, tight}, {2, wide}, {0, nil}}, tight},
		"the first is full":      {[]end{{1, wide}, {0, shed}}, wide},
	} {
		tries := NewTries()
		for range 3 {
			tries.Ask()
		}
		for i, e := range c.ends {
			if final := tries.Ended(e.try, e.reply); final != (i == len(c.ends)-1) {
				t.Errorf("%s: after %d ends, final is %t", name, i+1, final)
			}
		}
		if tries.Fallback != c.want {
			t.Errorf("%s: it settled for %+v", name, tries.Fallback)
		}
	}
}

func TestOnlyAServerThatHasTheQueryIsAwaitedToTheLastMoment(t *testing.T) {
	const left, deadline = 15 * time.Millisecond, 200 * time.Millisecond
	tries := NewTries()
	tries.Ask()
	sent, unsent := tries.Patience(left, deadline, true), tries.Patience(left, deadline, false)
	tries.Ended(tries.Ask(), &api.Reply{Status: api.Refusal, Reason: api.TooSlow})
	if refused := tries.Patience(left, deadline, true); sent != left-lastMargin || unsent > 0 || refused > 0 || tries.MayAsk(3, 100) {
		t.Errorf("it waits %v, or %v with nothing sent, or %v with a refusal", sent, unsent, refused)
	}
}
