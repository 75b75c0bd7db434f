package deal

import (
	"cmp"
	"math"
	"slices"
)

// With adds one probe, which must gain something.
func (o Offers) With(gain, cost, spend float64) Offers {
	const farthest = 4096 // beyond the step of any finite price
	step := int(min(max(math.Floor(2*math.Log2(cost/gain)), -farthest), farthest))
	i, found := slices.BinarySearchFunc(o, step, func(x Offer, step int) int { return cmp.Compare(x.Step, step) })
	if !found {
		o = slices.Insert(o, i, Offer{Step: step})
	}
	o[i].Gain, o[i].Cost, o[i].Spend = o[i].Gain+gain, o[i].Cost+cost, o[i].Spend+spend
	return o
}

// Widths deals the target of a count or a sum out to the shares of one set, by taking the cheapest offers.
// A share of which nothing is taken is held to the width that it expects. The widths add up to no more than the target, if the offers allow that.
// spend is about what the probes will cost, and dearest the most that a unit of width will.
func Widths(shares []*Group, target float64) (widths []float64, spend, dearest float64) {
	type bid struct {
		Offer
		share int
	}
	var bids []bid
	widths, need := make([]float64, len(shares)), -target
	if target == 0 {
		need = math.Inf(1)
	}
	for i, g := range shares {
		widths[i] = g.Total.Expected.Width()
		need += widths[i]
		for _, o := range g.Offers {
			bids = append(bids, bid{o, i})
		}
	}
	// Shares that tie are taken one after another. If each gave a part, each would round that up to a whole probe.
	slices.SortStableFunc(bids, func(x, y bid) int { return cmp.Compare(x.Cost/x.Gain, y.Cost/y.Gain) })
	for i := 0; i < len(bids) && need > 0; i++ {
		b := &bids[i]
		dearest = max(dearest, b.Spend/b.Gain)
		spend += b.Spend * min(1, need/b.Gain)
		widths[b.share], need = max(0, widths[b.share]-min(b.Gain, need)), need-b.Gain
	}
	// Each share must see that the target is out of reach, or it would read its devices again for every query.
	for i := 0; i < len(widths) && need > 0; i++ {
		widths[i] = max(0, widths[i]-need)
	}
	return widths, spend, dearest
}

// Shares deals a target out in proportion to the shares' sensors.
func Shares(shares []*Group, target float64) (widths []float64) {
	sensors := 0
	for _, g := range shares {
		sensors += g.Total.Sensors
	}
	for _, g := range shares {
		widths = append(widths, target*float64(g.Total.Sensors)/float64(sensors))
	}
	return widths
}
