package socket

// MostEvents is how many a Poller gives at once.
const MostEvents = 128

// Event says that more has come on the connection with that key. HungUp says that it is the last.
type Event struct {
	Key    int32
	HungUp bool
}
