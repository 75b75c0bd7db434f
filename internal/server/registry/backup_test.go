package registry

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestDamagedBackupIsRefusedOrReadsTheSame(t *testing.T) {
	good := testtool.MustGet(os.ReadFile("testdata/backup-2.json"))
	want := testtool.MustGet(ReadBackup(good))
	for bit := range 8 * len(good) {
		bad := bytes.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		for _, data := range [][]byte{bad, good[:bit/8]} {
			if got, err := ReadBackup(data); err == nil && !reflect.DeepEqual(got, want) {
				t.Fatalf("accepted %s", data)
			}
		}
	}
	var indented bytes.Buffer
	testtool.Must(t, json.Indent(&indented, good, "\r", "\t"))
	if _, err := ReadBackup(indented.Bytes()); err != nil {
		t.Errorf("an indented backup: %v", err)
	}
}

func TestBackupWithNoEditsStillMatchesItsChecksum(t *testing.T) {
	if _, err := ReadBackup(testtool.MustGet(os.ReadFile("testdata/backup-3.json"))); err != nil {
		t.Error(err)
	}
}

func TestRevocationsOnlyGrowAndSurviveASnapshot(t *testing.T) {
	fail := func(err error) { t.Fatal(err) }
	r, copied := open(t, fail), open(t, fail)
	apply(t, r, &Change{Revoked: []string{"c", "a"}})
	apply(t, r, &Change{Base: 1, Revoked: []string{"b", "a"}})
	apply(t, r, &Change{Base: 2, SetTokens: true})
	var told, read []string
	copied.OnRevoked(func(fingerprints []string) { told = fingerprints })
	copied.Restore(r.Snapshot())
	RevocationReader(func(r Revocation) { read = r.Fingerprints }).Restore(r.Snapshot())
	if want := []string{"a", "b", "c"}; !slices.Equal(told, want) || !slices.Equal(read, want) {
		t.Errorf("the registry told of %q, and the reader of %q", told, read)
	}
}

func TestBackupIsEncodedAsEarlierReleasesDid(t *testing.T) {
	b := Backup{Format: backupFormat, Revoked: []string{"ab"}, Inventory: "id,note\na,\"R&D \"\"<é>\"\"\r\n\u2028\\\"\nb,no end"}
	var got bytes.Buffer
	testtool.Must(t, b.encode(&got, func(w io.Writer) error {
		_, err := io.Copy(w, iotest.OneByteReader(strings.NewReader(b.Inventory)))
		return err
	}))
	if want := testtool.MustGet(json.Marshal(b)); !bytes.Equal(got.Bytes(), want) {
		t.Errorf("got %s, want %s", &got, want)
	}
}
