package source

import (
	"cmp"
	"errors"
	"net/url"
	"strings"
)

// Outstation is one IEC 60870-5-104 address on the network: an RTU, or a gateway to several.
type Outstation struct{ Address string }

// Object is an information object of an outstation.
type Object struct {
	Outstation Outstation
	// Common is the common address of its ASDUs, and Address its own.
	Common, Address int
	// ByRead asks for it alone with a read command. Otherwise it comes in an interrogation of Group, where 0 is the whole station.
	ByRead bool
	Group  int
	// Bit is one bit of a bitstring, from the least significant. It is -1 if the whole value is meant.
	Bit int
	Scaling
	Habits Habits
	Facts  Facts
}

// Habits is what a source declares of its RTU, since no reply can show it.
type Habits struct {
	// Restarts says that a new interrogation ends the one that is running, instead of waiting behind it.
	Restarts bool
	// QueuesRefusals says that a refusal comes only after the replies to all earlier requests.
	QueuesRefusals bool
	// Proves says that it serves group 16 or gives back originator addresses, so that no reply is to be taken without either.
	Proves bool
}

// Or is what either declares.
func (h Habits) Or(other Habits) Habits {
	return Habits{h.Restarts || other.Restarts, h.QueuesRefusals || other.QueuesRefusals, h.Proves || other.Proves}
}

func (o Object) batch() batch {
	type question struct{ common, group, address int }
	q := question{common: o.Common, group: o.Group}
	if o.ByRead {
		q.address = o.Address
	}
	return batch{o.Outstation, q}
}

func parseObject(u *url.URL, o options) (Source, error) {
	if err := o.allow("ask", "group", "bit", "overlap", "refusals", "proof", "scale", "offset"); err != nil {
		return nil, err
	}
	object := Object{Bit: absent}
	common, address, _ := strings.Cut(strings.TrimPrefix(u.Path, "/"), "/")
	var errs [10]error
	var ask, overlap, refusals, proof int
	// The highest common address is a broadcast, which several stations would answer.
	object.Common, errs[0] = parseWhole("common address", common, 1, 1<<16-2)
	object.Address, errs[1] = parseWhole("object address", address, 1, 1<<24-1)
	ask, errs[2] = o.choice("ask", "interrogation", "read")
	object.Group, errs[3] = o.whole("group", 0, 16, 0)
	object.Outstation.Address, errs[4] = hostPort(u, "2404")
	object.Outstation.Address = strings.ToLower(object.Outstation.Address)
	object.Scaling, errs[5] = o.scaling()
	overlap, errs[7] = o.choice("overlap", "queue", "restart")
	refusals, errs[8] = o.choice("refusals", "early", "queued")
	proof, errs[9] = o.choice("proof", "optional", "required")
	object.Habits = Habits{Restarts: overlap == 1, QueuesRefusals: refusals == 1, Proves: proof == 1}
	if o["bit"] != "" {
		object.Bit, errs[6] = parseWhole("bit", o["bit"], 0, 31)
	}
	if object.ByRead = ask == 1; object.ByRead && object.Group > 0 {
		return nil, errors.New("group is for an interrogation, and not for ask=read")
	}
	return object, cmp.Or(errs[:]...)
}
