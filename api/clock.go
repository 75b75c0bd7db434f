package api

import "time"

// Clocks is the result of GET /v1/clocks: those of two machines, or of a lone server, as read during the request.
type Clocks struct {
	Clocks []Clock `json:"clocks"`
}

// Clock is a reading of a steady clock. It can be compared only with another of the same Name.
type Clock struct {
	Name   string `json:"name"`
	Micros int64  `json:"micros"`
}

// Elapsed is rounded down, by up to a millisecond.
func (c Clock) Elapsed() time.Duration { return time.Duration(c.Micros) * time.Microsecond }
