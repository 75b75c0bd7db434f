package registry

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/breach"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/inventory/sheet"
)

// backupFormat 1 has no checksum and no revocations, 2 names no cluster, 3 has no edits, and 4 no breaches.
const backupFormat = 5

// Backup is all that a cluster cannot get back from the field. A field that is added must be left out when empty,
// or the checksums of earlier backups would no longer match.
type Backup struct {
	Format int `json:"bracket_backup"`
	// Checksum covers the values of the other fields, so the file may be indented or have its line endings changed.
	Checksum Hash `json:"checksum"`
	// Clusters is the identity of the cluster that wrote it, after those that it had taken the place of.
	Clusters  []string        `json:"clusters,omitempty"`
	Tokens    []Token         `json:"tokens"`
	Revoked   []string        `json:"revoked,omitempty"`
	Questions []api.Standing  `json:"questions,omitempty"`
	Edits     History         `json:"edits,omitempty"`
	Breaches  []breach.Breach `json:"breaches,omitempty"`
	// Inventory is CSV, with the out-of-service marks.
	Inventory string `json:"inventory"`
}

// Backup returns the content of a backup file.
func (s *State) Backup(clusters []string) ([]byte, error) {
	var csv strings.Builder
	csv.Grow(s.Site.Bulk().File)
	err := sheet.WriteSite(&csv, s.Site)
	if err != nil {
		return nil, err
	}
	b := Backup{Format: backupFormat, Clusters: clusters, Tokens: s.Tokens, Revoked: s.Revoked, Questions: s.Questions, Inventory: csv.String()}
	if b.Edits = s.editsToSave(); s.Breaches != nil {
		b.Breaches = s.Breaches.Breaches
	}
	var size int
	if b.Checksum, size, err = b.sum(); err != nil {
		return nil, err
	}
	file := bytes.NewBuffer(make([]byte, 0, size+1))
	err = b.encode(file)
	return append(file.Bytes(), '\n'), err
}

// sum also returns the length of the encoding.
func (b Backup) sum() (Hash, int, error) {
	b.Checksum = Hash{}
	out := &hashing{Hash: sha256.New()}
	err := b.encode(out)
	return Hash(out.Sum(nil)), out.size, err
}

type hashing struct {
	hash.Hash
	size int
}

func (h *hashing) Write(data []byte) (int, error) {
	h.size += len(data)
	return h.Hash.Write(data)
}

// encode writes what json.Marshal gives, a line of the inventory at a time. The runtime cannot interrupt a copy,
// so one of the whole file could stop the server for long enough to cost it the lead.
func (b Backup) encode(w io.Writer) error {
	const end = `"}` // The inventory is the last field.
	csv := b.Inventory
	b.Inventory = ""
	head, err := json.Marshal(b)
	if err == nil {
		_, err = w.Write(bytes.TrimSuffix(head, []byte(end)))
	}
	for line := range strings.Lines(csv) {
		if err == nil {
			quoted, _ := json.Marshal(line) // Every string has an encoding.
			_, err = w.Write(quoted[1 : len(quoted)-1])
		}
	}
	if err == nil {
		_, err = io.WriteString(w, end)
	}
	return err
}

// ReadBackup refuses a file that is not whole.
func ReadBackup(data []byte) (*Backup, error) {
	// Unknown fields are allowed, so that a newer backup is refused for its format.
	var b Backup
	switch err := json.Unmarshal(data, &b); {
	case b.Format > backupFormat:
		return nil, fmt.Errorf("the backup has format %d and this build reads up to %d: upgrade Bracket", b.Format, backupFormat)
	case err != nil:
		return nil, fmt.Errorf("this is not a whole Bracket backup: %.200s", err.Error())
	case b.Format < 1:
		return nil, errors.New("this is not a Bracket backup: it has no bracket_backup field")
	case b.Format > 1 || b.Checksum != Hash{}:
		if sum, _, err := b.sum(); err != nil || sum != b.Checksum {
			return nil, errors.New("the backup does not match its checksum, so it has been damaged or edited: use another copy")
		}
	}
	if b.Format < 3 {
		b.Clusters = []string{cluster.Unnamed}
	}
	return &b, CheckTokens(b.Tokens)
}
