package wire

//msgp:ignore Signal Report Command

// Signal is a sensor's free supervision signal, one for each sample that it does not push.
// It says only that sample Sample is inside promise Promise. Promise 0 is the physical limits.
type Signal struct {
	Sample  int64
	Promise uint32
}

// Report is the sensor's half of a contact: a push, or the reply to a probe.
type Report struct {
	// Sensor is the index in the station's sensor list.
	Sensor uint16
	// Seq counts the sensor's reports from 1.
	Seq    uint32
	Pushed bool
	// Values are the last few samples, ending with sample Sample. NaN is a bad reading, and others may be outside the limits.
	Sample int64
	Values []float64
	// Skipped has bit i set if no read was made for sample Sample-i, which is NaN among the Values.
	Skipped    uint64
	Promise    Promise
	Profile    Profile
	RateBroken bool
	// Margin is how many samples early a Live sensor's Sample is, only so that its rate widens the value enough.
	Margin uint64
	// HeldFor is how many samples after Sample the promise has held. It is only for the station, in the reply to a Past probe.
	HeldFor int64
}

// Command is the server's half of a contact: a probe, or the acknowledgement of a push.
type Command struct {
	Sensor uint16
	// Probe asks for samples From to Through, and any later ones that have been taken.
	Probe         bool
	From, Through int64
	// Past asks for nothing after Through. A station or a sensor may ignore that.
	Past  bool
	Terms Terms
	// Offer, in an acknowledgement, replaces the promise of the push that it acknowledges.
	Offer Promise
}
