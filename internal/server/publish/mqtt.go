package publish

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"golang.org/x/time/rate"

	"halden.example/bracket/internal/field/mqttsocket"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/server/publish/board"
)

const (
	// Each point is sent when it changes, and otherwise every repeatEvery.
	repeatEvery = time.Second
	// At most batchSize messages are on their way at once.
	batchSize = 1000
	// A broker that takes brokerWait to respond is left. It sends the will after one and a half of keepAlive.
	brokerWait, keepAlive = 2 * time.Second, 3 * time.Second
	connectWait           = 10 * time.Second
)

var errSlowBroker = errors.New("the broker does not respond")

// Broker is where messages go. They have QoS 0 and are not retained, so neither end keeps one for later.
type Broker struct {
	to            source.Broker
	prefix, files string
}

// NewBroker takes a URL as an inventory's source has it, and the device folder that has the broker's files.
func NewBroker(text, deviceDir string) (*Broker, error) {
	misspelt := errors.New("--mqtt must be mqtt://HOST[:PORT]/TOPIC, and takes only the options user=NAME and security=none")
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "mqtt" {
		return nil, misspelt
	} else if u.User != nil {
		return nil, errors.New("other users can see --mqtt, so it cannot hold a login: write ?user=NAME, and put the password in mqtt/HOST/NAME.password in --device-dir")
	}
	for option := range u.Query() {
		if option != "user" && option != "security" {
			return nil, misspelt
		}
	}
	u.Path = cmp.Or(strings.TrimRight(u.Path, "/"), "/bracket")
	parsed, err := source.Parse(u.String())
	if err != nil {
		return nil, fmt.Errorf("--mqtt: %w", err)
	}
	topic, _ := parsed.(source.Topic)
	return &Broker{topic.Broker, topic.Name, deviceDir}, nil
}

// Send publishes until ctx ends, and connects again whenever it must.
func (b *Broker) Send(ctx context.Context, f *Follower) {
	// A broker that is met again under the same name ends the old connection, so its will comes before the new messages.
	name, complaints := "bracket"+rand.Text()[:16], rate.Sometimes{Interval: complainEvery}
	for {
		err := b.session(ctx, name, f)
		if ctx.Err() != nil {
			return
		}
		complaints.Do(func() { slog.Warn("cannot publish to the broker", "broker", b.to.Address, "cause", err) })
		clock.Sleep(ctx, time.Second)
	}
}

func (b *Broker) session(ctx context.Context, name string, f *Follower) error {
	conn, password, err := mqttsocket.Dial(ctx, b.files, b.to, connectWait)
	if err != nil {
		return err
	}
	defer conn.Close() // with no DISCONNECT, so that the will is sent however this ends
	options := paho.NewClientOptions().AddBroker("tcp://"+b.to.Address).SetProtocolVersion(4).SetClientID(name).
		SetCustomOpenConnectionFn(func(*url.URL, paho.ClientOptions) (net.Conn, error) { return conn, nil }).
		SetUsername(b.to.User).SetPassword(password).SetKeepAlive(keepAlive).SetWriteTimeout(brokerWait).SetAutoReconnect(false).
		SetBinaryWill(b.prefix, payload(board.Point{}, board.Unknown(board.Stopped), 0, time.Time{}), 0, false)
	s := &session{client: paho.NewClient(options), prefix: b.prefix, wallClock: time.Now, points: distinct(f.rows, func(r Row) board.Point { return r.Point })}
	if err := await(s.client.Connect()); err != nil {
		return err
	}
	slog.Info("publishing to the broker", "broker", b.to.Address, "topic", b.prefix, "points", len(s.points))
	for s.sent = map[board.Point]sending{}; ctx.Err() == nil; {
		if err := s.send(f.Read, f.awaitAwake); err != nil {
			return err
		}
		select {
		case <-f.polled:
		case <-time.After(pollEvery):
		case <-ctx.Done():
		}
	}
	return cmp.Or(s.send(func(board.Point) (board.Reading, clock.Time) { return board.Unknown(board.Stopped), clock.Now() }, func() {}), s.roundTrip())
}

// session is one connection.
type session struct {
	client    paho.Client
	prefix    string
	points    []board.Point
	sent      map[board.Point]sending
	wallClock func() time.Time
}

type sending struct {
	board.Reading
	at clock.Time
}

func (s sending) covers(r board.Reading, now clock.Time) bool {
	if now.Sub(s.at) >= repeatEvery || s.Cause != r.Cause {
		return false
	}
	return r.Cause != "" || s.State == r.State && s.Low == r.Low && s.High == r.High && s.Verdict == r.Verdict && s.Query == r.Query
}

// send reads each point just before it leaves. A batch waits for a round trip, or a stalled broker's socket would fill with old messages.
func (s *session) send(read func(board.Point) (board.Reading, clock.Time), awaitAwake func()) error {
	for batch := range slices.Chunk(s.points, batchSize) {
		if !slices.ContainsFunc(batch, func(p board.Point) bool { return !s.sent[p].covers(read(p)) }) {
			continue
		}
		if err := s.roundTrip(); err != nil {
			return err
		}
		// A wall time from after the witnesses could be from after a pause that they have not seen.
		wall, began := s.wallClock(), clock.Now()
		awaitAwake()
		for _, p := range batch {
			if reading, now := read(p); !s.sent[p].covers(reading, now) {
				if err := await(s.client.Publish(topicOf(s.prefix, p), 0, false, payload(p, reading, now, wall.Add(now.Sub(began))))); err != nil {
					return err
				}
				s.sent[p] = sending{reading, now}
			}
		}
	}
	return nil
}

// roundTrip ends a subscription that there never was, which every broker acknowledges and no subscriber sees.
func (s *session) roundTrip() error { return await(s.client.Unsubscribe(s.prefix)) }

func await(done paho.Token) error {
	if !done.WaitTimeout(brokerWait) {
		return errSlowBroker
	}
	return done.Error()
}
