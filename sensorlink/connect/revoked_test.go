package connect

import (
	"net"
	"path/filepath"
	"testing"

	"github.com/pion/dtls/v3"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

func TestDeviceStopsSpeakingToARevokedStation(t *testing.T) {
	site := testtool.MustGet(creds.Create(filepath.Join(t.TempDir(), "site"), creds.Party{Name: "yard", Stations: []string{"s"}}, creds.Party{Name: "pole", Device: true}))
	open := func(name string) *creds.Identity { return testtool.MustGet(creds.Open(t.Context(), site.Folder(name))) }
	station := testtool.MustGet(dtls.ListenWithOptions("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, open("yard").ForDevices()...))
	defer func() { _ = station.Close() }()
	go func() {
		if conn, err := station.Accept(); err == nil {
			_ = conn.(*dtls.Conn).HandshakeContext(t.Context())
			<-t.Context().Done()
			_ = conn.Close()
		}
	}()
	r := &runner{Config: Config{Station: station.Addr().String()}, identity: open("pole")}
	conn := testtool.MustGet(r.dial(t.Context()))
	defer func() { _ = conn.Close() }()
	testtool.MustGet(conn.Write([]byte("sound")))
	testtool.Must(t, site.Revoke("yard"))
	testtool.Eventually(t, "it sends no more", func() bool { _, err := conn.Write([]byte("secret")); return err != nil })
}
