package server

import (
	"errors"
	"slices"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/transport/peer"
)

const mostRoom = 256 << 10

// messageEncoder writes a beat's runs after the rest of its message. Each peer is usually sent the same run, which is encoded once.
type messageEncoder struct {
	last    replica.Run
	encoded []byte
	// room is where each message is put together, before its length is known.
	room []byte
}

// encode ignores errors, since appending to a slice cannot fail.
func (e *messageEncoder) encode(m *node.Message) []byte {
	head, runs := *m, []replica.Run(nil)
	if m.Beat != nil {
		head.Beat, runs = new(*m.Beat), m.Beat.Runs
		head.Beat.Runs = nil
	}
	data, _ := head.MarshalMsg(e.room[:0])
	for _, run := range runs {
		if run.Stream != e.last.Stream || run.First != e.last.First || !slices.Equal(run.Entries, e.last.Entries) {
			e.last = run
			e.encoded, _ = run.MarshalMsg(e.encoded[:0])
		}
		data = append(data, e.encoded...)
	}
	if cap(data) > mostRoom {
		e.room = nil
		return data
	}
	e.room = data
	return slices.Clone(data)
}

func decodeMessage(data []byte) (*node.Message, error) {
	m := new(node.Message)
	data, err := peer.Decode(data, m)
	for err == nil && len(data) > 0 {
		if m.Beat == nil {
			return nil, errors.New("only a beat has runs")
		}
		m.Beat.Runs = append(m.Beat.Runs, replica.Run{})
		data, err = peer.Decode(data, &m.Beat.Runs[len(m.Beat.Runs)-1])
	}
	return m, err
}
