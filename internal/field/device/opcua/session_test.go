package opcua

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

func TestOPCUASessionLastsAsGrantedAndIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set n Double 7.0 0")
	server.Do("grant 60000")
	s := openPatient(t, "opc.tcp://"+server.Address+"?security=none&stamps=changes&node=ns=2;s=n")
	devicetest.Expect(t, s.Read(), 7.0)
	if got := s.Readers[0].Line.Protocol.(line.ExpiringProtocol).KeptFor(); got != time.Minute {
		t.Errorf("a session of a minute is taken to last %v", got)
	}
	server.Do("end-sessions")
	before := s.Readers[0].Network.Traffic().Requests
	devicetest.Expect(t, s.Read(), 7.0)
	// The refused read, the two with which a session begins, and the read again.
	if got := s.Readers[0].Network.Traffic().Requests - before; got != 1+2+1 {
		t.Errorf("the read after the session's end took %d requests", got)
	}
}

// The library drops a refusal that comes before its request, and may see the connection's end first. Both are races, hence the repeats.
func TestOPCUAServerThatRefusesDiscoveryIsExplained(t *testing.T) {
	t.Parallel()
	for _, unasked := range []bool{false, true} {
		for _, hangsUp := range []bool{false, true} {
			t.Run(fmt.Sprintf("unasked=%v,hangsUp=%v", unasked, hangsUp), func(t *testing.T) {
				t.Parallel()
				listener := testtool.MustGet(net.Listen("tcp", "127.0.0.1:0"))
				defer listener.Close()
				for i := 0; i < 200 && !t.Failed(); i++ {
					go refuseChannel(listener, unasked, hangsUp)
					s := devicetest.Open(t, newNetwork(line.Options{Wait: devicetest.Patience}), "opc.tcp://"+listener.Addr().String()+"?node=i=1")
					devicetest.Expect(t, s.Read(), "allow unsecured discovery")
					s.Close()
				}
			})
		}
	}
}

func refuseChannel(listener net.Listener, unasked, hangsUp bool) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	receive := func() {
		var header [2]uint32
		_ = binary.Read(conn, binary.LittleEndian, &header)
		_, _ = io.CopyN(io.Discard, conn, int64(header[1])-8)
	}
	send := func(kind string, words ...uint32) {
		reply, _ := binary.Append([]byte(kind), binary.LittleEndian, words)
		_, _ = conn.Write(reply)
	}
	receive()
	if send("ACKF", 28, 0, 65535, 65535, 0, 0); !unasked {
		receive()
	}
	if send("ERRF", 16, uint32(ua.StatusBadSecurityPolicyRejected), 0); hangsUp {
		_ = conn.(*net.TCPConn).CloseWrite()
	}
	_, _ = io.Copy(io.Discard, conn)
}

func TestOPCUAPasswordSavedOnWindowsIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "reader.password")
	for _, saved := range []string{"sé", "\xef\xbb\xbfsé\r\n", "\xff\xfes\x00\xe9\x00\r\x00\n\x00", "\xfe\xff\x00s\x00\xe9"} {
		testtool.Must(t, os.WriteFile(path, []byte(saved), 0o600))
		if got, err := creds.ReadPassword(path); got != "sé" {
			t.Errorf("%q was read as %q, %v", saved, got, err)
		}
	}
	testtool.Must(t, os.WriteFile(path, []byte("s\x00\xe9\x00"), 0o600))
	if _, err := creds.ReadPassword(path); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("UTF-16 with no mark gave %v", err)
	}
}
