package wire

//msgp:tuple Promise Profile Terms

// Promise is a sensor's word that its samples stay inside a band, from sample Start until the first that does not.
// It is a schedule, fixed in one contact. The zero Promise is no promise.
type Promise struct {
	// Number is twice the Seq of the report that made it, plus one if a server offered it in the acknowledgement.
	Number uint32
	Start  int64
	// Lo and Hi are the band at Start. Both move by Slope with each sample.
	Lo, Hi float64
	Slope  float64
	// PushUntil is the last sample at which leaving the band causes a push. Later, the promise just lapses.
	PushUntil int64
}

// Profile is what a sensor has learned about its own signal.
type Profile struct {
	Samples uint16
}

// Terms tell a sensor how to choose its next promise.
type Terms struct {
	Stream bool
}
