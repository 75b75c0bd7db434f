package query

import (
	"cmp"
	"math"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
)

// Stretched is the sensors of one inventory, or of a site, that have read outside their limits. It is immutable, and nil has none.
type Stretched struct {
	inventory *inventory.Inventory
	// all is in the order of the sensors.
	all []Stretch
	// slices is nil unless this was joined from those of several inventories. It then has none of its own.
	slices []*Stretched
}

// JoinStretched takes those of a site's slices, in any order and of any versions.
func JoinStretched(ofSlices ...*Stretched) *Stretched {
	ofSlices = slices.DeleteFunc(slices.Clone(ofSlices), func(s *Stretched) bool { return s == nil })
	if len(ofSlices) <= 1 {
		return cmp.Or(ofSlices...)
	}
	return &Stretched{slices: ofSlices}
}

// in returns the stretches of the sensors that one of a site's slices has.
func (s *Stretched) in(site *inventory.Site, v *inventory.Inventory) (own *Stretched) {
	if s == nil {
		return nil
	}
	pieces := s.slices
	if pieces == nil {
		pieces = []*Stretched{s}
	}
	for _, piece := range pieces {
		switch {
		case piece.inventory == v && own == nil:
			own = piece
		case piece.inventory == v || !slices.Contains(site.Slices(), piece.inventory): // Its sensors may be anywhere by now.
			return NewStretched(v, s.Excursions())
		}
	}
	return own
}

// Stretch is one sensor's stretched limits. A reply may list it as out of range only once it is Named.
type Stretch struct {
	Limits interval.Interval
	Sensor int32
	Named  bool
}

// StretchedOf keeps the stretches, which must be in the order of their sensors.
func StretchedOf(v *inventory.Inventory, all []Stretch) *Stretched {
	if len(all) == 0 {
		return nil
	}
	return &Stretched{inventory: v, all: all}
}

// NewStretched leaves out the excursions that do not apply to the inventory.
func NewStretched(v *inventory.Inventory, excursions []inventory.Excursion) *Stretched {
	var placed, all []Stretch
	for _, x := range excursions {
		if sensor, limits, applies := x.In(v); applies {
			placed = append(placed, Stretch{limits, sensor, !x.Unnamed})
		}
	}
	slices.SortFunc(placed, func(a, b Stretch) int { return cmp.Compare(a.Sensor, b.Sensor) })
	for _, p := range placed {
		if last := len(all) - 1; last >= 0 && all[last].Sensor == p.Sensor {
			all[last].Limits = all[last].Limits.Hull(p.Limits)
		} else {
			all = append(all, p)
		}
	}
	return StretchedOf(v, all)
}

// Excursions names the stretches, so that they can be applied to another inventory.
func (s *Stretched) Excursions() (all []inventory.Excursion) {
	for i := 0; s != nil && i < len(s.slices); i++ {
		all = append(all, s.slices[i].Excursions()...)
	}
	for i := 0; s != nil && i < len(s.all); i++ {
		for _, x := range s.inventory.At(s.all[i].Sensor).Excursions(s.all[i].Limits) {
			x.Unnamed = !s.all[i].Named
			all = append(all, x)
		}
	}
	return all
}

// among returns the stretches of a set's members.
func (s *Stretched) among(members []int32) (some []Stretch) {
	switch {
	case s == nil:
	case len(members) < len(s.all):
		for _, sensor := range members {
			if i, found := slices.BinarySearchFunc(s.all, sensor, func(x Stretch, sensor int32) int { return cmp.Compare(x.Sensor, sensor) }); found {
				some = append(some, s.all[i])
			}
		}
	default:
		for _, x := range s.all {
			if _, found := slices.BinarySearch(members, x.Sensor); found {
				some = append(some, x)
			}
		}
	}
	return some
}

// AtLimits is the refusal that needs no round: every sensor stands at its physical limits, stretched to hold what it has read.
func (q *Question) AtLimits(reason api.Reason, stretched *Stretched) *api.Reply {
	r := &api.Reply{Status: api.Refusal, Reason: reason, Unit: q.Unit, InventoryVersion: q.InventoryVersion, Skipped: slices.Clone(q.skippedIDs)}
	if q.Decision != nil {
		r.Verdict = api.Unknown
	}
	limits := q.Limits
	if stretched != nil {
		ends := slices.Clone(q.limitEnds)
		limits = slices.Clone(limits)
		parts := q.Parts
		if parts == nil {
			parts = []Part{{Question: q}}
		}
		for _, part := range parts {
			q.stretchPart(part, stretched, limits, ends, r)
		}
		for i := 0; i < len(parts) && (q.Aggregate == Min || q.Aggregate == Max); i++ {
			q.holdFarEnds(parts[i], stretched, limits)
		}
	}
	span := q.Limits[0]
	for i, set := range q.Sets {
		span = span.Hull(limits[i])
		r.Sensors += set.Size()
		if q.Grouped {
			r.Groups = append(r.Groups, api.Group{
				Value: set.Value, Status: api.Refusal, Verdict: r.Verdict, Low: limits[i].Lo, High: limits[i].Hi, Sensors: set.Size(),
			})
		}
	}
	r.Low, r.High = span.Lo, span.Hi
	return r
}

// OutOfService has the ids of each set's members that are.
func (q *Question) OutOfService() []map[string]bool {
	all := make([]map[string]bool, len(q.Sets))
	for i, set := range q.Sets {
		for _, sensor := range set.Members {
			if q.inventory.IsOutOfService(sensor) {
				if all[i] == nil {
					all[i] = map[string]bool{}
				}
				all[i][q.inventory.ID(sensor)] = true
			}
		}
	}
	return all
}

// holdFarEnds is for a min or a max whose far end was held by a stretched sensor. It takes that back to what one part's members allow.
// Most sets soon show another member with the same limit.
func (q *Question) holdFarEnds(part Part, stretched *Stretched, limits []interval.Interval) {
	for own := range part.Question.Sets {
		group := own
		if part.Groups != nil {
			group = int(part.Groups[own])
		}
		has, declared := &limits[group], q.Limits[group]
		for m := range part.Question.MembersAtLimits(own, stretched) {
			if term := part.Question.TermOf(m.Sensor, m.Limits); q.Aggregate == Min && has.Hi > declared.Hi {
				has.Hi = max(declared.Hi, min(has.Hi, term.Hi))
			} else if q.Aggregate == Max && has.Lo < declared.Lo {
				has.Lo = min(declared.Lo, max(has.Lo, term.Lo))
			} else {
				break
			}
		}
	}
}

// stretchPart widens the limits of q's sets by the stretches in one part, and names their sensors in the reply.
func (q *Question) stretchPart(part Part, stretched *Stretched, limits []interval.Interval, ends []limitEnds, r *api.Reply) {
	own := part.Question
	stretched = stretched.in(own.site, own.inventory)
	for group, set := range own.Sets {
		some := stretched.among(set.Members)
		if part.Groups != nil {
			group = int(part.Groups[group])
		}
		if !q.Aggregate.Ranks() {
			limits[group] = own.stretch(q.Limits[group], limits[group], q.Sets[group].Size(), some)
		} else if some != nil {
			ends[group] = own.stretchEnds(ends[group], some)
			limits[group] = q.rankOf(ends[group])
		}
		for _, x := range some {
			if x.Named && len(r.OutOfRange) < api.MaxBlockers {
				r.OutOfRange = append(r.OutOfRange, own.inventory.ID(x.Sensor))
			}
		}
	}
}

// stretch widens the aggregate of a set's declared limits without a pass over its members, which a server that sheds has no time for.
// Other partitions' stretches may have widened it already.
func (q *Question) stretch(declared, widened interval.Interval, members int, some []Stretch) interval.Interval {
	for _, x := range some {
		sensor := x.Sensor
		was, is := q.TermOf(sensor, q.inventory.Numbers(sensor).Limits), q.TermOf(sensor, x.Limits)
		switch q.Aggregate {
		case Count:
			widened = interval.Interval{Lo: widened.Lo + is.Lo - was.Lo, Hi: widened.Hi + is.Hi - was.Hi}
		case Min:
			if widened.Lo = min(widened.Lo, is.Lo); was.Hi == declared.Hi {
				widened.Hi = max(widened.Hi, is.Hi)
			}
		case Max:
			if widened.Hi = max(widened.Hi, is.Hi); was.Lo == declared.Lo {
				widened.Lo = min(widened.Lo, is.Lo)
			}
		case Sum:
			widened = interval.Interval{Lo: -raised(-widened.Lo, -was.Lo, -is.Lo, 1), Hi: raised(widened.Hi, was.Hi, is.Hi, 1)}
		case Avg:
			widened = interval.Interval{Lo: -raised(-widened.Lo, -was.Lo, -is.Lo, members), Hi: raised(widened.Hi, was.Hi, is.Hi, members)}
		}
	}
	return widened
}

// raised is an upper end once one of its terms, which it divides by n, has risen. It rounds up.
func raised(end, was, is float64, n int) float64 {
	if is == was {
		return end
	}
	const roundings = 3 + productRoundings
	return end + (is-was)/float64(n) + sumSlack(math.Abs(end)+math.Abs(was)+math.Abs(is), roundings)
}
