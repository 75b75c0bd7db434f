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
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/wire"
)

// backupFormat 1 has no checksum and no revocations, 2 names no cluster, 3 has no edits, 4 no breaches, 5 no level, audit trail or groups,
// and 6 no epoch. A site at an earlier level still writes that level's, so that it can go back to an earlier release.
const backupFormat, levelTwoFormat, levelOneFormat = 7, 6, 5

// Backup is all that a cluster cannot get back from the field. A field that is added must be left out when empty,
// or the checksums of earlier backups would no longer match.
type Backup struct {
	Format int `json:"bracket_backup"`
	// Checksum covers the values of the other fields, so the file may be indented or have its line endings changed.
	Checksum Hash `json:"checksum"`
	// Clusters is the identity of the cluster that wrote it, after those that it had taken the place of.
	Clusters []string `json:"clusters,omitempty"`
	// Group is the one whose log it was made from. It is outside the checksum, so that earlier releases can read the file.
	// It is quoted, since tools that indent JSON may round long numbers.
	Group     uint64          `json:"group,omitempty,string"`
	Tokens    []Token         `json:"tokens"`
	Revoked   []string        `json:"revoked,omitempty"`
	Questions []api.Standing  `json:"questions,omitempty"`
	Edits     History         `json:"edits,omitempty"`
	Breaches  []breach.Breach `json:"breaches,omitempty"`
	Level     uint32          `json:"level,omitempty"`
	Roles     Mappings        `json:"roles,omitempty"`
	// Audit is for trail.Load.
	Audit     []byte           `json:"audit,omitempty"`
	Groups    inventory.Groups `json:"groups,omitempty"`
	Processes []Process        `json:"processes,omitempty"`
	// Custody is for custody.Load.
	Custody []byte `json:"custody,omitempty"`
	// Epoch, from level 3, is one that a cluster must pass before it takes the backup, so that no reply's version falls.
	Epoch uint64 `json:"epoch,omitempty,string"`
	// Narrowed, from level 3, has the index of each breach whose stretch is only the limits that an edit narrowed.
	Narrowed []int `json:"narrowed,omitempty"`
	// Inventory is CSV, with the out-of-service marks.
	Inventory string `json:"inventory"`
}

// BackupFile is a backup that is ready to be written. Its rows are not kept, but made again each time: they can take gigabytes.
type BackupFile struct {
	// Size is in bytes.
	Size int
	head Backup
	site *inventory.Site
}

// BackupFile reads the whole inventory, for the checksum.
func (s *State) BackupFile(from cluster.Origin) (_ *BackupFile, err error) {
	b := Backup{Format: levelOneFormat, Clusters: from.Clusters, Group: from.Group, Tokens: s.Tokens, Revoked: s.Revoked, Questions: s.Questions}
	if b.Edits = s.editsToSave(); s.Breaches != nil {
		b.Breaches = s.Breaches.Breaches
	}
	if s.LevelInForce() >= wire.Level2 {
		b.Format, b.Level, b.Audit, b.Groups = levelTwoFormat, s.LevelInForce(), s.Trail.Save(), s.Site.Groups()
	}
	if s.LevelInForce() >= wire.Level3 {
		b.Format, b.Epoch, b.Custody, b.Narrowed = backupFormat, from.Epoch, s.Custody.Save(), breach.UnprovenAmong(b.Breaches)
	}
	b.Roles, b.Processes = s.Mappings, s.Processes.All()
	f := &BackupFile{head: b, site: s.Site}
	f.head.Checksum, f.Size, err = b.sum(f.writeRows)
	f.Size += len("\n")
	if b.Group != 0 {
		f.Size += len(fmt.Sprintf(`"group":"%d",`, b.Group))
	}
	return f, err
}

func (f *BackupFile) writeRows(w io.Writer) error { return sheet.WriteSite(w, f.site) }

// Save writes the file's content.
func (f *BackupFile) Save(w io.Writer) error {
	err := f.head.encode(w, f.writeRows)
	if err == nil {
		_, err = io.WriteString(w, "\n")
	}
	return err
}

// Backup returns the content of a backup file.
func (s *State) Backup(clusters []string) ([]byte, error) {
	f, err := s.BackupFile(cluster.Origin{Clusters: clusters})
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, f.Size))
	err = f.Save(content)
	return content.Bytes(), err
}

// writeRows gives its own inventory a line at a time.
func (b Backup) writeRows(w io.Writer) (err error) {
	for line := range strings.Lines(b.Inventory) {
		if err == nil {
			_, err = io.WriteString(w, line)
		}
	}
	return err
}

// sum also returns the length of what it covers.
func (b Backup) sum(rows func(io.Writer) error) (Hash, int, error) {
	b.Checksum, b.Group = Hash{}, 0
	out := &hashing{Hash: sha256.New()}
	err := b.encode(out, rows)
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

// encode writes what json.Marshal would give if b had the rows as its inventory. It takes them a few at a time. The runtime
// cannot interrupt a copy, so one of the whole file could stop the server for long enough to cost it the lead.
func (b Backup) encode(w io.Writer, rows func(io.Writer) error) error {
	const end = `"}` // The inventory is the last field.
	b.Inventory = ""
	head, err := json.Marshal(b)
	if err == nil {
		_, err = w.Write(bytes.TrimSuffix(head, []byte(end)))
	}
	text := &escaping{to: w}
	if err == nil {
		err = rows(text)
	}
	if err == nil {
		err = text.flush(len(text.held))
	}
	if err == nil {
		_, err = io.WriteString(w, end)
	}
	return err
}

// escaping writes the inside of a JSON string. It holds back an unfinished line, which may end inside a character.
type escaping struct {
	to   io.Writer
	held []byte
}

func (e *escaping) Write(data []byte) (int, error) {
	e.held = append(e.held, data...)
	return len(data), e.flush(bytes.LastIndexByte(e.held, '\n') + 1)
}

func (e *escaping) flush(length int) error {
	quoted, _ := json.Marshal(string(e.held[:length])) // Every string has an encoding.
	e.held = append(e.held[:0], e.held[length:]...)
	_, err := e.to.Write(quoted[1 : len(quoted)-1])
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
		if sum, _, err := b.sum(b.writeRows); err != nil || sum != b.Checksum {
			return nil, errors.New("the backup does not match its checksum, so it has been damaged or edited: use another copy")
		}
	}
	if highest := wire.Supported().Highest; b.Level > highest {
		return nil, fmt.Errorf("the backup is of a site at level %d and this build works up to %d: upgrade Bracket", b.Level, highest)
	}
	if b.Format < 3 {
		b.Clusters = []string{cluster.Unnamed}
	}
	breach.MarkUnproven(b.Breaches, b.Narrowed)
	return &b, errors.Join(CheckTokens(b.Tokens), b.Roles.Check(), checkProcesses(b.Processes))
}
