package costs

//go:generate go tool msgp -file uses.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Key Use Division Share

// Key is a question, as a catalog finds it.
type Key struct {
	Query            string
	SkipOutOfService bool
}

// Use is how a question was asked in some of a server's replies.
type Use struct {
	Key     Key
	Replies float64
	// Tightness is how many times narrower than its physical limits it was wanted, at most.
	Tightness float64
}

// Uses is what a server tells the others.
type Uses []Use

// Division is what each question cost in one partition, in one stretch of time.
type Division struct {
	Server    int
	Partition uint64
	Stretch   int64
	Shares    []Share
}

// Share is the cost of all servers' replies to a question.
type Share struct {
	Key  Key
	Cost float64
}
