package standing

import (
	"encoding/json"
	"time"

	"halden.example/bracket/api"
)

//go:generate go tool msgp -file update.go -o codec_gen.go -io=false -tests=false
//msgp:tuple Update Result Outcome
//msgp:shim api.Standing as:string using:toJSON/fromJSON[api.Standing] mode:convert
//msgp:shim api.Reply as:string using:toJSON/fromJSON[api.Reply] mode:convert

// Update is what one server posts to another. It may be lost.
type Update struct {
	// Edition changes when the server's questions do, and when it has been away, which is when it may lack results.
	Start, Edition uint64
	// Sent is on the sender's clock. By then the receiver's had reached YourClock, if YourStart is the receiver's.
	Sent, YourClock int64
	YourStart       uint64
	// Hears is the servers whose results the sender gets from themselves.
	Hears []int
	// Asking says that the server takes its share of the questions.
	Asking  bool
	Results []Result
}

// Result is an outcome on its way to another server, whose clock is not the sender's.
type Result struct {
	Question api.Standing
	Outcome
	// Age is the time since the round was asked.
	Age time.Duration
}

// Outcome is what a round found. It is never changed.
type Outcome struct {
	// Asked is on the clock of that Start of the Server.
	Server int
	Start  uint64
	Asked  int64
	// Reply is nil if the question could not be asked, as when its sensors have been retired. Problem then says why.
	Reply   *api.Reply
	Problem string
	// Runs has the groups that are yes, and for how long each has been. A question without groups has the empty name.
	// They travel with the result, so they outlast the server that began them.
	Runs map[string]time.Duration
	// Uncleared is the other groups whose last verdict was yes. They are shown even once they have no sensors, since that is no all-clear.
	Uncleared []string
}

// The public types have one encoding, that of the HTTP interface, and keep it inside an update.

func toJSON(v any) (string, error) {
	data, err := json.Marshal(v)
	return string(data), err
}

func fromJSON[T any](text string) (v T, err error) {
	err = json.Unmarshal([]byte(text), &v)
	return v, err
}
