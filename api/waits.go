package api

// Waits divides the time of a query that was Timed, in milliseconds, by what it was waiting for.
// The rest of what its caller saw was the network's, or the caller's own.
type Waits struct {
	// Retry is what had been spent before this try, as the request said.
	Retry float64 `json:"retry,omitempty"`
	// Admission lasts from its arrival until the engine takes it, and includes the search for its sensors.
	Admission float64 `json:"admission,omitempty"`
	// Barrier is the wait to hear from a majority of the servers.
	Barrier float64 `json:"barrier,omitempty"`
	// Turn is the wait for the engine's other work, for company in a round, or for an instant that is clear of a change of samples.
	Turn      float64 `json:"turn,omitempty"`
	Computing float64 `json:"computing,omitempty"`
	// Probes is the wait for the field once only probes were still to come, and Vouches the rest of that wait.
	// Both last until the engine looks again.
	Vouches float64 `json:"vouches,omitempty"`
	Probes  float64 `json:"probes,omitempty"`
	// Partitions is the time in a divided site that no one partition accounts for.
	Partitions float64 `json:"partitions,omitempty"`
	// Unfinished is the time with an engine that did not reply, so that the server refused in its place.
	Unfinished float64 `json:"unfinished,omitempty"`
	// Writing lasts from when the reply was known until it was encoded.
	Writing float64 `json:"writing,omitempty"`
}

// Total is the sum of them all.
func (w *Waits) Total() float64 {
	return w.Retry + w.Admission + w.Barrier + w.Turn + w.Computing + w.Vouches + w.Probes + w.Partitions + w.Unfinished + w.Writing
}
