package peer

import (
	"bytes"
	"testing"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func FuzzGreeting(f *testing.F) {
	var sound bytes.Buffer
	testtool.Must(f, writeGreeting(&sound, greeting{From: 1, To: 2, Stream: "raft", Process: 7, Address: "one.example:7440", Levels: wire.Supported()}))
	f.Add(sound.Bytes())
	f.Add([]byte(magic + "\x07\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, opening []byte) {
		g, err := readGreeting(bytes.NewReader(opening))
		if err != nil {
			return
		}
		var again bytes.Buffer
		testtool.Must(t, writeGreeting(&again, g))
		if got, err := readGreeting(&again); err != nil || got != g {
			t.Errorf("%+v became %+v, with %v", g, got, err)
		}
	})
}

func FuzzAcceptance(f *testing.F) {
	var sound bytes.Buffer
	testtool.Must(f, writeAcceptance(&sound, acceptance{Process: 7, Levels: wire.Supported()}))
	f.Add(sound.Bytes())
	f.Fuzz(func(t *testing.T, answer []byte) {
		a, err := readAcceptance(bytes.NewReader(answer))
		if err != nil {
			return
		}
		var again bytes.Buffer
		testtool.Must(t, writeAcceptance(&again, a))
		if got, err := readAcceptance(&again); err != nil || got != a {
			t.Errorf("%+v became %+v, with %v", a, got, err)
		}
	})
}
