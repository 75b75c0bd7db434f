package deal

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/interval"
)

// Details is what a reply says of one set beyond its bounds.
type Details struct {
	Unreachable int
	// Shares have the set's lists, and Whole joins its terms. Only a request for lists needs them.
	Shares []*Group
	Whole  interval.Interval
}

// Finish adds to a reply's bounds all else that it says of its sensors. Every reply from the evidence passes here, whoever makes it.
func Finish(reply *api.Reply, request *api.Request, a tally.Arithmetic, outOfRange []string, detailsOf func(set int) Details) {
	reply.OutOfRange = outOfRange[:min(len(outOfRange), api.MaxBlockers)]
	tally.BlameRange(reply)
	if request.Explain {
		reply.Explain = make([]api.Explanation, 0, reply.Sensors)
	}
	lists := tally.Lists{Arithmetic: a, Reply: reply}
	for set := range a.Question.Sets {
		details := detailsOf(set)
		if reply.Unreachable += details.Unreachable; reply.Groups != nil {
			reply.Groups[set].Unreachable = details.Unreachable
		}
		var contenders []tally.Contender
		for _, share := range details.Shares {
			for _, x := range share.Explained {
				reply.Explain = append(reply.Explain, api.Explanation(x))
			}
			contenders = append(contenders, share.Contenders...)
		}
		if request.List {
			lists.Add(set, contenders, details.Whole)
		}
	}
	lists.Finish(request.Show)
}
