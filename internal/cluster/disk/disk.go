package disk

// Disk stores writes in order, in the background.
type Disk interface {
	// Load is called once by each member, before any Write.
	Load() Stored
	// Write must not block.
	Write(w Write)
	// Durable returns how many writes since Load would survive a loss of power.
	Durable() uint64
	// Fault is why the last write failed, or nil.
	Fault() error
}

// must and check guard calls that only a bug or a damaged log can make fail. Read turns their panic into an error.
func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
