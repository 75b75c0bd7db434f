package board

import (
	"testing"

	"halden.example/bracket/api"
)

func TestGroupIsFoundHoweverItsAccentIsStored(t *testing.T) {
	spellings := []string{"S\u00fcd", "Su\u0308d"}
	for _, stored := range spellings {
		b := boardOf(api.Reply{Status: api.Answer, Groups: []api.Group{{Value: stored, Status: api.Answer, Low: 1, High: 2}}}, api.Part{Group: stored, State: api.StateAnswered})
		for _, listed := range spellings {
			if got := b.Read(0, Point{"q", listed}); got.High != 2 {
				t.Errorf("%+q finds %+v in %+q", listed, got, stored)
			}
		}
		if got := b.Read(0, Point{"q", "Sud"}); got.Cause != NoGroup {
			t.Errorf("another name finds %+v", got)
		}
	}
}
