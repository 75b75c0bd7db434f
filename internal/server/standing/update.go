package standing

import (
	"encoding/json"
	"time"

	"halden.example/bracket/api"
)

//go:generate go tool msgp -file update.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Update Trip Result Outcome Finding Names Hold
//msgp:shim api.Reply as:string using:toJSON/fromJSON[api.Reply] mode:convert

// Update is what one server posts to another. It may be lost.
type Update struct {
	// Serial counts the posts to this receiver, which can so tell that it has missed one. It is 0 unless the sender hears it as a witness.
	Start, Serial uint64
	// Edition changes whenever the sender may lack results, and so asks for all of them. YourEdition is the last that it has so answered.
	Edition, YourEdition uint64
	// Sent is on the sender's clock. By then the receiver's had reached YourClock, if YourStart is the receiver's.
	Sent, YourClock int64
	YourStart       uint64
	// Hears is the servers whose results the sender gets from themselves, and Askers those of them that it leaves questions to.
	Hears, Askers []int
	// List is the digest of the sender's questions, and Sure says that they are the registry's latest.
	List uint64
	Sure bool
	// Briefed says that the sender counts towards a majority, and Asking that it takes its share of the questions.
	Briefed, Asking bool
	Results         []Result
	// Servers is the sender's list of members, and Among the last list under which it was briefed.
	Servers, Among []int
	// Intact says that it has forgotten no result that it ever voted for, or has learned them again.
	Intact bool
	// More says that the sender is part way through sending all its results.
	More bool
	// YourSent is the Sent of the receiver's last post, which came when the sender's clock read Heard.
	YourSent, Heard int64
	// Trips is with the servers that the sender hears and the receiver does not, so that they can still be the receiver's witnesses.
	Trips []Trip
	// Revision is that of the sender's registry.
	Revision uint64
}

// Trip is the latest round trip to one start of a server. Heard and Spoke are on that server's clock.
type Trip struct {
	Server                   int
	Start                    uint64
	Sent, Heard, Spoke, Back int64
}

// Result is an outcome on its way to another server, whose clock is not the sender's.
type Result struct {
	// Question is a digest.
	Question uint64
	Outcome
	// The time since the round was asked lies between MinAge and MaxAge.
	MinAge, MaxAge time.Duration
	// Bare says that the reply is left out, because the receiver has been sent it before.
	Bare bool
	// Newest says that the sender shows this result, and cannot have missed a later one by being away.
	Newest bool
	// YoursShown has the Asked of the receiver's last noes that the sender has shown, and that so belong in the history.
	YoursShown []int64
}

// Outcome is what a round found. Its maps and lists are shared, and never changed.
type Outcome struct {
	// Asked is on the clock of that Start of the Server. Server is 0 in a blank, which stands for rounds that are not known.
	Server int
	Start  uint64
	Asked  int64
	// Reply is nil if the question could not be asked, as when its sensors have been retired. Problem then says why.
	Reply   *api.Reply
	Problem string
	// Runs has the groups that are yes, and for how long each had been at Asked. A run begins when its first round ends,
	// since that reply may speak of any instant until then, so it starts below zero. A question without groups has the empty name.
	// They travel with the result, so they outlast the server that began them.
	Runs map[string]time.Duration
	// Uncleared is the groups that held in an earlier round, and have not said no since. They are shown even once they have no sensors, since that is no all-clear.
	Uncleared []string
	// Holders is the servers that have taken this as their latest result, and whose cuts Runs includes. All had one list of members.
	Holders []int
	// Recorded says that its own server has shown it, and so needs no word from another that has.
	Recorded bool
	// Agreed says that some server has found Holders to be a majority. That stays so when the members change.
	Agreed bool
	// Window is the longest after Asked that the reply's instant can be.
	Window time.Duration
	// Clear is how long before the end of that window the groups of Runs were last anything but yes, at the least. Zero says nothing.
	Clear time.Duration
	// Cleared is the alarms that this round ends, sorted, if the question has each or a margin.
	Cleared []string
	// Findings takes the place of the reply's groups if it has each.
	Findings []Finding
	// Off is the alarms that are known to be off, if the question has a margin. Like Runs, it includes the cuts of Holders.
	Off Names
	// Beyond is the sensors that are clear of the margin, in a round with each that began with nearly all in doubt.
	Beyond Names
	// On is the holds that the asker had counted, and that this round does not end.
	On []Hold
	// Raised is the others of this round. Like Runs, it includes the word of Holders. Both are sorted by name.
	Raised []Hold
}

// Hold gives the hold of one alarm its number.
type Hold struct {
	Name   string
	Number uint64
	// After is the count of the alarm's last end that is known, if the hold is in Outcome.Raised.
	After uint64
	// Rival, if it is greater than Number, is what an asker gave the hold before a voter put Number back. Another majority may agree on it.
	Rival uint64
}

// Names is a set of groups or sensors: those that are listed, in order, or else all but those.
type Names struct {
	AllBut bool
	Listed []string
}

// Finding is the verdict on one sensor, with its value. The one with no name is on the other Sensors, with the number of them that pass.
type Finding struct {
	Sensor, Verdict string
	Low, High       float64
	Sensors         int
}

// A reply has one encoding, that of the HTTP interface, and keeps it inside an update.

func toJSON(v any) (string, error) {
	data, err := json.Marshal(v)
	return string(data), err
}

func fromJSON[T any](text string) (v T, err error) {
	err = json.Unmarshal([]byte(text), &v)
	return v, err
}
