package device

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/devicetest"
	"halden.example/bracket/internal/lab/testtool"
)

func TestOPCUAPlain(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	at := "opc.tcp://" + server.Address + "?security=none&node=ns=2;"
	read := func(t *testing.T, sources ...string) []Reading {
		return group(t, Options{Wait: patience}, sources...)[0].Read(t.Context())
	}

	t.Run("only numbers are values", func(t *testing.T) {
		server.Do("set a Float 1.5 0")
		server.Do("set b Int16 -4 0")
		server.Do(`set c String "7" 0`)
		server.Do("set d Double [1.0,2.0] 0")
		expect(t, read(t, at+"s=a", at+"s=b&scale=10&offset=1", at+"s=c", at+"s=d", at+"s=absent", at+"i=9999999999"),
			1.5, -39.0, "not a number", "not a number", "BadNodeIDUnknown", "9999999999")
	})
	t.Run("a steady value whose quality turns bad", func(t *testing.T) {
		const atHighLimit = 0x600
		for status, want := range map[ua.StatusCode]any{
			ua.StatusOK: 90.0, ua.StatusGoodEntryReplaced: 90.0, atHighLimit: "limit", ua.StatusGoodClamped: "limit",
			ua.StatusUncertainLastUsableValue: "quality", ua.StatusBadSensorFailure: "quality",
		} {
			server.Do("set steady Double 90.0 %d", uint32(status))
			expect(t, read(t, at+"s=steady"), want)
		}
	})
	t.Run("more nodes than fit a request", func(t *testing.T) {
		var sources []string
		var want []any
		for i := range 2*nodesPerRead + 1 {
			server.Do("set n%d UInt32 %d 0", i, i)
			sources, want = append(sources, fmt.Sprintf("%ss=n%d", at, i)), append(want, float64(i))
		}
		expect(t, read(t, sources...), want...)
	})
	t.Run("a late reply does not serve the next read", func(t *testing.T) {
		testLateReply(t, server.Address, "opc.tcp://%s?security=none&node=ns=2;s=late", func(value int) { server.Do("set late Int32 %d 0", value) })
	})
	t.Run("the default never falls back on plain", func(t *testing.T) {
		expect(t, read(t, "opc.tcp://"+server.Address+"?node=ns=2;s=a"), "no strong encryption")
	})
}

func TestOPCUANamespaceThatChangesItsMeaningIsNotRead(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set load Double 12.5 0")
	at := "opc.tcp://" + server.Address + "?security=none&node="
	dir := t.TempDir()
	start := func() *Device {
		return group(t, Options{Wait: patience, OPCUADir: dir}, at+"ns=2;s=load", at+"nsu=urn:bracket:test;s=load", at+"nsu=urn:other;s=load")[0]
	}
	d := start()
	expect(t, d.Read(t.Context()), 12.5, 12.5, "urn:other not found")
	server.Do("rename-namespace urn:other")
	d.Close()
	for _, station := range []*Device{d, start()} {
		expect(t, station.Read(t.Context()), "was urn:bracket:test and is now urn:other", "urn:bracket:test not found", 12.5)
	}
	testtool.Must(t, os.RemoveAll(dir))
	expect(t, d.Read(t.Context()), 12.5, "not found", 12.5)
	dir = os.DevNull
	expect(t, start().Read(t.Context()), "cannot remember", "not found", 12.5)
}

func TestOPCUAEncrypted(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, true)
	server.Do("set load Double 12.5 0")
	dir := filepath.Join(t.TempDir(), "opcua")
	read := func(options string) []Reading {
		return group(t, Options{Wait: patience, OPCUADir: dir}, "opc.tcp://"+server.Address+"?node=ns=2;s=load"+options)[0].Read(t.Context())
	}
	pinned := "&fingerprint=" + server.Fingerprint
	expect(t, read(""), "fingerprint="+server.Fingerprint)
	expect(t, read("&fingerprint="+strings.Repeat("0", 64)), "not trusted")
	expect(t, read("&security=none"), "does not offer")
	expect(t, read(pinned), 12.5)

	expect(t, read(pinned+"&user=reader"), "reader.password")
	for password, want := range map[string]any{"sesame\n": 12.5, "wrong": "BadUserAccessDenied"} {
		testtool.Must(t, os.WriteFile(filepath.Join(dir, "reader.password"), []byte(password), 0o600))
		expect(t, read(pinned+"&user=reader"), want)
	}
}
