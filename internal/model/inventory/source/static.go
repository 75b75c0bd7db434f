package source

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/wire"
)

// DNP3 is the scheme of a Static.
const DNP3 = "dnp3"

// Channel is one DNP3 address on the network: an outstation, or a gateway to several.
type Channel struct{ Address string }

// Association is the link addresses of an outstation, and of Bracket as its master.
type Association struct{ Outstation, Master uint16 }

// Form is the kind of a DNP3 point, and how its value is to be given.
type Form struct{ Group, Variation byte }

// These are the forms that a source can name. Each has flags.
var (
	Binary  = Form{1, 2}
	Counter = Form{20, 1}
	Int32   = Form{30, 1}
	Int16   = Form{30, 2}
	Float32 = Form{30, 5}
)

const (
	// NoIndex is the one that no source can name.
	NoIndex = math.MaxUint16
	// highestAddress is below those that are reserved, or broadcast.
	highestAddress = 0xffef
	// RangesPerRequest fit in one frame, which every outstation takes.
	RangesPerRequest = 32
	// The usual fragment holds a reply of this many points.
	pointsPerRequest = 350
)

// Static is the present value of a DNP3 point.
type Static struct {
	Channel Channel
	Association
	Form
	// Untyped says that it is an analog whose source has no type. Its Form is then Int32, but any fraction must be kept.
	Untyped bool
	Index   uint16
	Scaling
	// Deadband is how far the truth may be from the value, in the inventory's unit.
	Deadband float64
}

// Adjoins reports whether one range can read p just after another point.
func (p Static) Adjoins(before Static) bool {
	return p.Form == before.Form && p.Untyped == before.Untyped && p.Index-before.Index <= 1
}

func (p Static) batch() batch      { return batch{p.Channel, p.Association} }
func (p Static) with(Facts) Source { return p }

func (Static) needs(wire.Spec) []Need {
	return []Need{{Risk: "a reply to another DNP3 master with the same link address may pass for the station's", Fact: SoleMaster}}
}

func (p Static) place() string {
	return fmt.Sprintf("point %d of group %d of outstation %d", p.Index, p.Group, p.Outstation)
}

func parseStatic(u *url.URL, o options) (Source, error) {
	if err := o.allow("master", "type", "deadband", "scale", "offset"); err != nil {
		return nil, err
	}
	path := strings.Split(strings.ToLower(strings.TrimPrefix(u.Path, "/")), "/")
	if len(path) != 3 || !slices.Contains([]string{"analog", "binary", "counter"}, path[1]) {
		return nil, errors.New("a DNP3 source is dnp3://HOST/OUTSTATION/analog/INDEX?master=ADDRESS, or has binary or counter in place of analog")
	}
	if o["master"] == "" {
		return nil, errors.New("add master=ADDRESS, the link address that the outstation has set aside for Bracket")
	}
	var p Static
	var errs [7]error
	var outstation, master, index, analog int
	var feeding Feeding
	outstation, errs[0] = parseWhole("outstation address", path[0], 0, highestAddress)
	index, errs[1] = parseWhole("index", path[2], 0, NoIndex-1)
	master, errs[2] = o.whole("master", 0, highestAddress, 0)
	analog, errs[3] = o.choice("type", "int32", "int16", "float32")
	p.Channel.Address, errs[4] = hostPort(u, "20000")
	p.Scaling, errs[5] = o.scaling()
	feeding, errs[6] = o.feeding()
	switch err := cmp.Or(errs[:]...); {
	case err != nil:
		return nil, err
	case master == outstation:
		return nil, fmt.Errorf("master and the outstation both have the address %d; master is Bracket's own", master)
	case path[1] == "analog":
		p.Form, p.Untyped = [...]Form{Int32, Int16, Float32}[analog], o["type"] == ""
	case o["type"] != "":
		return nil, fmt.Errorf("type is for an analog, and not for a %s", path[1])
	case path[1] == "binary":
		p.Form = Binary
	default:
		p.Form = Counter
	}
	p.Channel.Address, p.Deadband = strings.ToLower(p.Channel.Address), feeding.Deadband
	p.Association, p.Index = Association{uint16(outstation), uint16(master)}, uint16(index)
	return p, nil
}

// staticDeadband is zero unless text is a valid Static that declares one. It is quick for others.
func staticDeadband(text string) float64 {
	if SchemeOf(text) != DNP3 {
		return 0
	}
	parsed, _ := Parse(text)
	p, _ := parsed.(Static)
	return p.Deadband
}

// joinRanges gives each request its points in order.
func joinRanges(points []point) (requests [][]point) {
	static := func(i int) Static { return points[i].source.(Static) }
	slices.SortStableFunc(points, func(a, b point) int {
		p, q := a.source.(Static), b.source.(Static)
		return cmp.Or(cmp.Compare(p.Group, q.Group), cmp.Compare(p.Variation, q.Variation), cmp.Compare(p.Index, q.Index))
	})
	first, ranges := 0, 1
	for i := 1; i < len(points); i++ {
		if !static(i).Adjoins(static(i - 1)) {
			ranges++
		}
		if ranges > RangesPerRequest || i-first == pointsPerRequest {
			requests, first, ranges = append(requests, points[first:i]), i, 1
		}
	}
	return append(requests, points[first:])
}
