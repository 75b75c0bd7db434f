package driver

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/field/feedsocket"
	"halden.example/bracket/internal/inventory/source"
)

// fedSensors joins the sampler of fed sensors to what brings their values.
type fedSensors struct {
	*feed.Sampler
	// programs and events are nil without a socket.
	programs *feed.Programs
	events   <-chan feed.Event
}

// newFedSensors leaves the sampler's Host to be set.
func newFedSensors(stations int, socket *feedsocket.Socket, wait time.Duration) *fedSensors {
	f := &fedSensors{Sampler: feed.NewSampler(feed.Config{Stations: stations, Wait: wait, Seed: rand.Uint64(), Ask: func(source.Fed, uint64) {}})}
	unknown, known, refused := sparingly(slog.Warn), sparingly(slog.Info), sparingly(slog.Warn)
	f.Changed = func(id, cause string) {
		if cause == "" {
			known("a fed sensor is known again", "sensor", id)
		} else {
			unknown("a fed sensor is unknown", "sensor", id, "cause", cause)
		}
	}
	if socket != nil {
		f.programs, f.events = feed.NewPrograms(socket.Since, f.Sampler, socket), socket.Events()
		f.programs.Refused = func(key source.KeyName, cause error) {
			refused("a line of the feed was refused", "key", key, "cause", cause)
		}
		f.Ask, f.AskAgain = f.programs.Ask, f.programs.AskAgain
	}
	return f
}

func (f *fedSensors) tick(now clock.Time) (next clock.Time) {
	if f.programs == nil {
		return f.Tick(now, now)
	}
	return f.Tick(now, f.programs.Heard())
}

// sparingly logs a few messages, and then one now and then. A feeder that fails does so for all its sensors at once.
func sparingly(log func(string, ...any)) func(string, ...any) {
	const few, every = 5, 10 * time.Second
	limiter, skipped := rate.NewLimiter(rate.Every(every), few), 0
	return func(message string, args ...any) {
		if !limiter.Allow() {
			skipped++
			return
		}
		if skipped > 0 {
			args, skipped = append(args, "others_not_logged", skipped), 0
		}
		log(message, args...)
	}
}
