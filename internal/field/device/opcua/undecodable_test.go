package opcua

import (
	"bytes"
	"testing"

	"halden.example/bracket/internal/testkit/devicetest"
)

func TestOPCUANodeThatFailsToDecodeWithNoStatusIsReadApart(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set sound Double 7.0 0")
	server.Do(`set odd String "oddity" 0`)
	link := devicetest.NewSlowLink(t, server.Address)
	overstateLength := func(reply []byte) {
		if at := bytes.Index(reply, []byte("\x06\x00\x00\x00oddity")); at >= 0 {
			reply[at+1] = 16
		}
	}
	link.Alter.Store(&overstateLength)
	at := "opc.tcp://" + link.Address + "?security=none&stamps=changes&node=ns=2;s="
	s := openPatient(t, at+"sound", at+"odd")
	for range 2 {
		devicetest.Expect(t, s.Read(), 7.0, "unexpected EOF")
	}
}
