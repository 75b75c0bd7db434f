package deal

import (
	"encoding/json"
	"reflect"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/api"
)

// Most queries of a split site pass between servers, and JSON took an eighth of the busiest partition's time.
// So the usual fields of requests and replies are packed. The rest still go as JSON, and so a new field passes by itself.

//go:generate go tool msgp -file packed.go -o packed_gen.go -io=false -tests=false -unexported
//msgp:vartuple packedRequest packedReply packedStation
//msgp:ignore packed

type packedRequest struct {
	Rest           []byte
	Query, Client  string
	Given, Percent bool
	Accuracy       float64
	DeadlineMs     int
}

func (p *packedRequest) swap(r *api.Request) {
	swap(&p.Query, &r.Query)
	swap(&p.Client, &r.Client)
	swap(&p.Given, &r.Accuracy.Given)
	swap(&p.Percent, &r.Accuracy.Percent)
	swap(&p.Accuracy, &r.Accuracy.Value)
	swap(&p.DeadlineMs, &r.DeadlineMs)
}

func (p *packedRequest) rest() *[]byte { return &p.Rest }

type packedReply struct {
	Rest                         []byte
	Status, Reason, Unit         string
	Low, High, Cost              float64
	Sensors, Unreachable, Probed int
	InventoryVersion             uint64
	SampleAgeMs                  int64
	Blockers                     []string
	BlockedStations              []packedStation
}

type packedStation struct {
	Station  string
	Sensors  []string
	SilentMs int64
}

func (p *packedReply) swap(r *api.Reply) {
	swap(&p.Status, (*string)(&r.Status))
	swap(&p.Reason, (*string)(&r.Reason))
	swap(&p.Unit, &r.Unit)
	swap(&p.Low, &r.Low)
	swap(&p.High, &r.High)
	swap(&p.Cost, &r.Cost)
	swap(&p.Sensors, &r.Sensors)
	swap(&p.Unreachable, &r.Unreachable)
	swap(&p.Probed, &r.Probed)
	swap(&p.InventoryVersion, &r.InventoryVersion)
	swap(&p.SampleAgeMs, &r.SampleAgeMs)
	swap(&p.Blockers, &r.Blockers)
	packed, plain := p.BlockedStations, r.BlockedStations
	p.BlockedStations, r.BlockedStations = nil, nil
	for _, s := range plain {
		p.BlockedStations = append(p.BlockedStations, packedStation{s.Station, s.Sensors, s.SilentMs})
	}
	for _, s := range packed {
		if s.Sensors == nil {
			s.Sensors = []string{} // The codec drops an empty list, and the API has no null there.
		}
		r.BlockedStations = append(r.BlockedStations, api.BlockedStation{Station: s.Station, Sensors: s.Sensors, SilentMs: s.SilentMs})
	}
}

func (p *packedReply) rest() *[]byte { return &p.Rest }

func swap[T any](a, b *T) { *a, *b = *b, *a }

// packed is a pointer to the packed form P of a T.
type packed[T, P any] interface {
	*P
	msgp.Marshaler
	msgp.Unmarshaler
	// swap exchanges the usual fields.
	swap(*T)
	rest() *[]byte
}

func pack[T, P any, Packed packed[T, P]](v T) (_ string, err error) {
	p := Packed(new(P))
	if p.swap(&v); !reflect.ValueOf(&v).Elem().IsZero() {
		if *p.rest(), err = json.Marshal(v); err != nil {
			return "", err
		}
	}
	data, err := p.MarshalMsg(nil)
	return string(data), err
}

func unpack[T, P any, Packed packed[T, P]](text string) (v T, err error) {
	data := []byte(text)
	// A generated decoder allocates for whatever length a list claims.
	if _, err = msgp.Skip(data); err != nil {
		return v, err
	}
	p := Packed(new(P))
	if _, err = p.UnmarshalMsg(data); err != nil {
		return v, err
	}
	if rest := *p.rest(); len(rest) > 0 {
		err = json.Unmarshal(rest, &v)
	}
	p.swap(&v)
	return v, err
}

var (
	packRequest, unpackRequest = pack[api.Request, packedRequest], unpack[api.Request, packedRequest]
	packReply, unpackReply     = pack[api.Reply, packedReply], unpack[api.Reply, packedReply]
)
