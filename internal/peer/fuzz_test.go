package peer

import (
	"bytes"
	"testing"

	"halden.example/bracket/internal/lab/testtool"
)

func FuzzGreeting(f *testing.F) {
	var sound bytes.Buffer
	testtool.Must(f, writeGreeting(&sound, greeting{1, 2, "raft", 7, "one.example:7440"}))
	f.Add(sound.Bytes())
	f.Add([]byte(magic + "\x06\xff\xff\xff\xff"))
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
