package opcua

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uasc"

	"halden.example/bracket/internal/testkit/testtool"
)

// Many servers draw their serial number at random, and half of those are negative. The setting that allows them is in go.mod.
func TestPinnedCertificateMayHaveANegativeSerialNumber(t *testing.T) {
	dir := t.TempDir()
	_, sound, err := opcuaIdentity(dir)
	testtool.Must(t, err)
	// The version is followed by the serial number's tag, length and first byte.
	der, version := bytes.Clone(sound.Raw), []byte{0xA0, 3, 2, 1, 2}
	der[bytes.Index(der, version)+len(version)+2] = 0x90
	login := opcuaLogin{channel: new(uasc.Config)}
	testtool.Must(t, login.encrypt(&ua.EndpointDescription{ServerCertificate: der}, fmt.Sprintf("%x", sha256.Sum256(der)), dir))
}
