package wire

import "github.com/tinylib/msgp/msgp"

// Each of these takes the last sample number that the link has carried for the station, and moves it on.

func (c *coder) report(r *Report, sample *int64) {
	near := *sample
	r.Sample -= near
	r.Promise.shift(-near)
	c.embed(r)
	r.Sample += near
	r.Promise.shift(near)
	*sample = r.Sample
}

func (c *coder) command(command *Command, sample *int64) {
	near := *sample
	command.shift(-near)
	c.embed(command)
	if command.shift(near); command.Probe {
		*sample = command.Through
	} else if command.Offer.Live() {
		*sample = command.Offer.Start
	}
}

func (c *coder) promise(p *Promise, sample *int64) {
	live := p.Live()
	if c.flags(&live); live {
		p.shift(-*sample)
		c.embed(p)
		p.shift(*sample)
	}
}

func (c *Command) shift(samples int64) {
	if c.Offer.shift(samples); c.Probe {
		c.From, c.Through = c.From+samples, c.Through+samples
	}
}

func (p *Promise) shift(samples int64) {
	if p.Live() {
		p.Start += samples
	}
}

func (c *coder) embed(v interface {
	msgp.Marshaler
	msgp.Unmarshaler
},
) {
	var err error
	if c.reading {
		var rest []byte
		rest, err = v.UnmarshalMsg(c.data[c.read:])
		c.read = len(c.data) - len(rest)
	} else {
		c.data, err = v.MarshalMsg(c.data)
	}
	if err != nil {
		c.fail()
	}
}
