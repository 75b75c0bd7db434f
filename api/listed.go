package api

import "iter"

// MaxListed is the length of the longest list of sensors with their intervals.
const MaxListed = 1000

// Listed is one sensor's value at the reply's instant, after any factor such as that of load / rating.
type Listed struct {
	ID   string  `json:"id"`
	Low  float64 `json:"low"`
	High float64 `json:"high"`
	// Group is the value of its group, in a list that is of several.
	Group string `json:"group,omitempty"`
	// Labels has those that Request.Show names. One that the sensor lacks is empty.
	Labels map[string]string `json:"labels,omitempty"`
}

// AllListed gives the sensors of every list that has values: the reply's, its groups', and those of their reachable parts.
func (r *Reply) AllListed() iter.Seq[*Listed] {
	return func(yield func(*Listed) bool) {
		each := func(list []Listed) bool {
			for i := range list {
				if !yield(&list[i]) {
					return false
				}
			}
			return true
		}
		both := func(list []Listed, part *Reachable) bool { return each(list) && (part == nil || each(part.Listed)) }
		for i, more := 0, both(r.Listed, r.Reachable); more && i < len(r.Groups); i++ {
			more = both(r.Groups[i].Listed, r.Groups[i].Reachable)
		}
	}
}
