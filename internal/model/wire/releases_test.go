package wire

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/linktest"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestMessagesPassBetweenReleases(t *testing.T) { linktest.Check(t, new(SensorList)) }

// recorded is one line of a recorded connection: a direction, the meaning of a message, and its bytes.
type recorded struct {
	direction, meaning string
	message            []byte
}

func recordedIn(file string) (all []recorded) {
	for line := range strings.Lines(string(testtool.MustGet(os.ReadFile(file)))) {
		words := strings.Fields(line)
		all = append(all, recorded{words[0], words[1], testtool.MustGet(hex.DecodeString(words[2]))})
	}
	return all
}

// recordedNames takes a pair for each field or type that has been renamed: its name now, and its first.
var recordedNames = strings.NewReplacer()

// meaningOf is a checksum of the fields that are set, so it stays the same when a type gains one.
func meaningOf(message any) string {
	sum := crc32.NewIEEE()
	linktest.EachLeaf(reflect.ValueOf(message), func(path string, leaf reflect.Value) {
		if !leaf.IsZero() {
			fmt.Fprintf(sum, "%s %#v ", recordedNames.Replace(path), leaf)
		}
	})
	return hex.EncodeToString(sum.Sum(nil))
}

func directionOf(message any) string { return strings.ToLower(reflect.TypeOf(message).Elem().Name()) }

func (r *recorded) read(link *ends) any {
	if r.direction == "up" {
		return testtool.MustGet(link.server.Up.ReadUp(link.body(r.message)))
	}
	return testtool.MustGet(link.process.Down.ReadDown(link.body(r.message)))
}

func (c *ends) append(to []byte, message any) []byte {
	if up, ok := message.(*Up); ok {
		return c.process.Up.AppendUp(to, up)
	}
	return c.server.Down.AppendDown(to, message.(*Down))
}

// The first recording is of random messages, and the second is of a replay, for the short forms that those seldom reach.
func TestRecordedConnectionsAreReadAndWrittenAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 7))
	var fresh []any
	for range 20 {
		fresh = append(fresh, filled[Up](random), filled[Down](random))
	}
	unrecorded := map[string]bool{}
	eachSetField(fresh, func(path string) { unrecorded[path] = true })
	for _, file := range linktest.Recordings("connection") {
		eachSetField(checkConnection(t, file), func(path string) { delete(unrecorded, path) })
	}
	if len(unrecorded) > 0 && linktest.Recording() {
		recordConnection(t, fresh)
	} else if len(unrecorded) > 0 {
		t.Errorf("these are in no recording, so add one by running this test with RECORD_LINKS=1: %v", unrecorded)
	}
}

func eachSetField(messages []any, visit func(path string)) {
	for _, m := range messages {
		linktest.EachLeaf(reflect.ValueOf(m), func(path string, leaf reflect.Value) {
			if !leaf.IsZero() {
				visit(path)
			}
		})
	}
}

func checkConnection(t *testing.T, file string) (messages []any) {
	link := connect(t)
	for i, r := range recordedIn(file) {
		m := r.read(link)
		if messages = append(messages, m); meaningOf(m) != r.meaning {
			t.Fatalf("%s:%d now has another meaning: %+v", file, i+1, m)
		}
		// A sensor list may grow, and another release of Go may compress it differently.
		down, _ := m.(*Down)
		free := down != nil && slices.ContainsFunc(down.Orders, func(o Order) bool { return o.SensorList != nil })
		if written := link.append(nil, m); !bytes.Equal(written, r.message) && !free {
			t.Fatalf("%s:%d is now written as %x, which older releases would misread", file, i+1, written)
		}
	}
	return messages
}

func recordConnection(t *testing.T, messages []any) {
	link := connect(t)
	var lines []string
	for _, m := range messages {
		r := recorded{direction: directionOf(m), message: link.append(nil, m)}
		lines = append(lines, fmt.Sprintf("%s %s %x", r.direction, meaningOf(r.read(link)), r.message))
	}
	linktest.Record(t, "connection", lines)
}

func BenchmarkRecordedConnection(b *testing.B) {
	all := recordedIn("testdata/links/connection-2.txt")
	var written []byte
	for b.Loop() {
		link := connect(b)
		for i := range all {
			written = link.append(written[:0], all[i].read(link))
		}
	}
}
