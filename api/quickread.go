package api

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// When a partition is lost, a caller has thousands of refusals to read at once, and each names hundreds of sensors.
// encoding/json would make them late, so the form that servers write is read here, and all else is left to it.

// quickRead gives what encoding/json would, or reports false and changes nothing.
func (r *Reply) quickRead(data []byte) bool {
	in, read := reader{rest: string(data)}, *r
	if in.reply(&read); in.failed || in.rest != "" && in.rest != "\n" {
		return false
	}
	*r = read
	return true
}

// reader takes JSON with no spaces or escapes.
type reader struct {
	rest   string
	failed bool
}

func (in *reader) fail() { in.rest, in.failed = "", true }

func (in *reader) reply(r *Reply) {
	for more := in.opens("{", "}"); more; more = in.goesOn("}") {
		switch in.key() {
		case "query":
			r.Query = in.text()
		case "status":
			r.Status = Status(in.text())
		case "reason":
			r.Reason = Reason(in.text())
		case "verdict":
			r.Verdict = Verdict(in.text())
		case "low":
			r.Low = in.float()
		case "high":
			r.High = in.float()
		case "unit":
			r.Unit = in.text()
		case "sensors":
			r.Sensors = in.int()
		case "unreachable":
			r.Unreachable = in.int()
		case "probed":
			r.Probed = in.int()
		case "version":
			r.Version = uint64(in.int64())
		case "inventory_version":
			r.InventoryVersion = uint64(in.int64())
		case "cost":
			r.Cost = in.float()
		case "id":
			r.ID = in.text()
		case "instant_ms":
			r.InstantMs = in.int64()
		case "instant_age_ms":
			r.InstantAgeMs = in.int64()
		case "sample_age_ms":
			r.SampleAgeMs = in.int64()
		case "blockers":
			in.names(&r.Blockers)
		case "blocked_stations":
			readList(in, &r.BlockedStations, strings.Count(in.rest, `{"station":`), in.station)
		case "reachable":
			in.reachable(&r.Reachable)
		case "out_of_range":
			in.names(&r.OutOfRange)
		case "groups":
			readList(in, &r.Groups, strings.Count(in.rest, `{"value":`), in.group)
		case "skipped":
			in.names(&r.Skipped)
		default:
			in.fail()
		}
	}
}

func (in *reader) station() (s BlockedStation) {
	for more := in.opens("{", "}"); more; more = in.goesOn("}") {
		switch in.key() {
		case "station":
			s.Station = in.name()
		case "sensors":
			in.names(&s.Sensors)
		case "silent_ms":
			s.SilentMs = in.int64()
		case "waits_for":
			s.WaitsFor = in.name()
		default:
			in.fail()
		}
	}
	return s
}

func (in *reader) group() (g Group) {
	for more := in.opens("{", "}"); more; more = in.goesOn("}") {
		switch in.key() {
		case "value":
			g.Value = in.text()
		case "status":
			g.Status = Status(in.text())
		case "verdict":
			g.Verdict = Verdict(in.text())
		case "low":
			g.Low = in.float()
		case "high":
			g.High = in.float()
		case "sensors":
			g.Sensors = in.int()
		case "unreachable":
			g.Unreachable = in.int()
		case "reachable":
			in.reachable(&g.Reachable)
		default:
			in.fail()
		}
	}
	return g
}

func (in *reader) reachable(into **Reachable) {
	if *into != nil {
		in.fail()
	}
	part := new(Reachable)
	for more := in.opens("{", "}"); more; more = in.goesOn("}") {
		switch in.key() {
		case "sensors":
			part.Sensors = in.int()
		case "low":
			part.Low = in.float()
		case "high":
			part.High = in.float()
		case "verdict":
			part.Verdict = Verdict(in.text())
		default:
			in.fail()
		}
	}
	*into = part
}

func (in *reader) names(into *[]string) {
	if *into == nil && in.takes("null") {
		return
	}
	list, _, _ := strings.Cut(in.rest, "]")
	readList(in, into, strings.Count(list, ",")+1, in.name)
}

// readList takes a guess at the number of items.
func readList[T any](in *reader, into *[]T, room int, item func() T) {
	if *into != nil { // encoding/json would merge the two.
		in.fail()
	}
	*into = make([]T, 0, room)
	for more := in.opens("[", "]"); more; more = in.goesOn("]") {
		*into = append(*into, item())
	}
}

func (in *reader) takes(mark string) (found bool) {
	in.rest, found = strings.CutPrefix(in.rest, mark)
	return found
}

func (in *reader) needs(mark string) {
	if !in.takes(mark) {
		in.fail()
	}
}

// opens reports whether a list or an object has a first item, and goesOn whether it has another.
func (in *reader) opens(open, end string) bool {
	in.needs(open)
	return !in.failed && !in.takes(end)
}

func (in *reader) goesOn(end string) bool {
	if in.takes(",") {
		return true
	}
	in.needs(end)
	return false
}

func (in *reader) key() string {
	key := in.name()
	in.needs(":")
	return key
}

// name shares the memory of the whole reply.
func (in *reader) name() string {
	in.needs(`"`)
	var bits byte
	for i := range len(in.rest) {
		c := in.rest[i]
		if bits |= c; c != '"' && c != '\\' && c >= ' ' {
			continue
		}
		if name := in.rest[:i]; c == '"' && (bits < utf8.RuneSelf || utf8.ValidString(name)) {
			in.rest = in.rest[i+1:]
			return name
		}
		break
	}
	in.fail()
	return ""
}

// text is for what a caller may keep without the reply, such as its id or a group's value.
func (in *reader) text() string { return strings.Clone(in.name()) }

func (in *reader) digits() (digits string) {
	n := 0
	for n < len(in.rest) && '0' <= in.rest[n] && in.rest[n] <= '9' {
		n++
	}
	if digits, in.rest = in.rest[:n], in.rest[n:]; n == 0 {
		in.fail()
	}
	return digits
}

func (in *reader) whole() string {
	if in.takes("0") {
		return "0"
	}
	return in.digits()
}

// int64 takes no sign, since no count or time in a reply has one.
func (in *reader) int64() int64 {
	n, err := strconv.ParseInt(in.whole(), 10, 64)
	if err != nil {
		in.fail()
	}
	return n
}

func (in *reader) int() int {
	n, err := strconv.Atoi(in.whole())
	if err != nil {
		in.fail()
	}
	return n
}

func (in *reader) float() float64 {
	from := in.rest
	in.takes("-")
	if in.whole(); in.takes(".") {
		in.digits()
	}
	if in.takes("e+") || in.takes("e-") {
		in.digits()
	}
	v, err := strconv.ParseFloat(from[:len(from)-len(in.rest)], 64)
	if err != nil {
		in.fail()
	}
	return v
}
