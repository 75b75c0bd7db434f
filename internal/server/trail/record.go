package trail

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"
)

//go:generate go tool msgp -file record.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple Head Change Record Trail Page List Piece
//msgp:limit arrays:4000000
//msgp:ignore Addition

// ID names an entry in every cluster that holds it. It is random.
type ID uint64

// MarshalText writes 16 hexadecimal digits.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// UnmarshalText reads what MarshalText writes.
func (id *ID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if *id = ID(n); err != nil || len(text) != 16 {
		return errors.New("an entry's id is 16 hexadecimal digits")
	}
	return nil
}

// Head says who asked for what, and when.
type Head struct {
	ID ID `json:"id"`
	// AtMs is in Unix milliseconds, by the leader's wall clock.
	AtMs int64 `json:"at_ms"`
	// By names a token, or the part of a server that acted by itself. Address is then empty.
	By      string `json:"by"`
	Address string `json:"address"`
	// Operation is a route, and Name what stood for the end of its path.
	Operation string `json:"operation"`
	Name      string `json:"name,omitempty"`
}

// Kind is the sort of thing that a change is made to.
type Kind string

// The kinds.
const (
	Sensor    Kind = "sensor"
	Group     Kind = "group"
	Question  Kind = "question"
	Token     Kind = "token"
	Role      Kind = "role"
	Server    Kind = "server"
	Station   Kind = "station"
	Partition Kind = "partition"
	Site      Kind = "site"
)

// Change is one field of one thing. An empty value means that it had none.
type Change struct {
	Kind  Kind   `json:"kind"`
	Name  string `json:"name"`
	Field string `json:"field"`
	Old   string `json:"old"`
	New   string `json:"new"`
	// NoValues says that Old and New were not kept, since the entry is so large.
	NoValues bool `json:"no_values,omitempty" msg:"-"`
}

// Record is an entry as it is stored.
type Record struct {
	Head Head
	// Total counts its changes. Unless they are few, they are in a List and not here.
	Total   int
	Changes []Change
}

// Trail is the entries, oldest first. It is immutable, and the zero value is empty.
//
// Entries are packed into pages, so that adding one copies little, a snapshot takes them as they are,
// and a garbage collection has few pointers to follow.
type Trail struct {
	Pages []Page
	Lists []*List
	// KeepDays is what an operator has chosen, or zero.
	KeepDays int
	// ForgottenMs is the time of the newest entry that has been dropped, or zero.
	ForgottenMs int64
}

// Page is a run of records. Data is compressed once Bytes, its plain size, has reached pageBytes.
type Page struct {
	IDs               []ID
	FirstMs, NewestMs int64
	Bytes             int
	Data              []byte
}

// List is the changes of one large entry, or the first of them.
type List struct {
	ID     ID
	By     string
	Bytes  int
	Pieces []Piece
}

// Piece is some changes, compressed by column. A search for a sensor unpacks only Names. Values may have been left out.
type Piece struct {
	Count         int
	Names, Values []byte
}

// Addition is an entry on its way through the log, with what the leader has decided of the older ones.
type Addition struct {
	Record
	Pieces []Piece
	// KeepDays, unless zero, replaces the trail's.
	KeepDays int
	// ForgetBeforeMs, unless zero, drops the entries that are older.
	ForgetBeforeMs int64
}

type texts []string

var (
	// Changes are rare, so a server does not hold a compressor's tables for good.
	compressors = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // The options are valid.
		return compressor
	}}
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(256<<20))
)

func pack(columns texts) []byte {
	plain, _ := columns.MarshalMsg(nil) // Appending to a slice cannot fail.
	return compress(plain)
}

// compress leaves no spare room, since its result is kept for months.
func compress(plain []byte) []byte {
	var packed bytes.Buffer
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	compressor.Reset(&packed)
	_, _ = compressor.Write(plain) // A Buffer cannot fail.
	_ = compressor.Close()
	return bytes.Clone(packed.Bytes())
}

func textsOf(plain []byte, count int) (columns texts, err error) {
	if _, err = columns.UnmarshalMsg(plain); err == nil && len(columns) != count {
		err = errDamaged
	}
	return columns, err
}

var errDamaged = errors.New("the audit trail is damaged")

func (p *Page) full() bool { return p.Bytes >= pageBytes }

func (p *Page) plain() ([]byte, error) {
	if p.full() {
		return decompressor.DecodeAll(p.Data, make([]byte, 0, 2*pageBytes))
	}
	return p.Data, nil
}

// visit gives each record with its plain size.
func (p *Page) visit(each func(r *Record, size int)) error {
	data, err := p.plain()
	for i := 0; i < len(p.IDs) && err == nil; i++ {
		r, before := new(Record), len(data)
		if data, err = r.UnmarshalMsg(data); err == nil && r.Head.ID != p.IDs[i] {
			err = errDamaged
		} else if err == nil {
			each(r, before-len(data))
		}
	}
	return err
}

func (p *Page) records() ([]Record, error) {
	records := make([]Record, 0, len(p.IDs))
	err := p.visit(func(r *Record, _ int) { records = append(records, *r) })
	return records, err
}
