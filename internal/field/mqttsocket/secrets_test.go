package mqttsocket

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestFilesAsEditorsSaveThemAreReadOrTheCauseIsNamed(t *testing.T) {
	dir, key := t.TempDir(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	save := func(name string, content []byte) error {
		testtool.Must(t, os.MkdirAll(filepath.Join(dir, "mqtt", "b"), 0o700))
		testtool.Must(t, os.WriteFile(filepath.Join(dir, "mqtt", "b", name), content, 0o600))
		_, err := readSecrets(dir, source.Broker{Address: "b:8883"})
		return err
	}
	certificate := testtool.MustGet(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key))
	testtool.Must(t, save("ca.pem", append([]byte("\ufeff"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)))
	if err := save("client.pem", pem.EncodeToMemory(&pem.Block{Type: "ENCRYPTED PRIVATE KEY"})); err == nil || !strings.Contains(err.Error(), "passphrase") {
		t.Errorf("an encrypted key gave %v", err)
	}
}
