package api

// Clock is the result of GET /v1/clock. It counts the time for which the server's machine has stood still, and so can leap ahead.
type Clock struct {
	// Name is the same in two results only if they can be compared.
	Name   string `json:"name"`
	Micros int64  `json:"micros"`
}
