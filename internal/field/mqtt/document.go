package mqtt

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// maxDocumentBytes is far below MaxMessageBytes, since parsed JSON takes many times its size and holds up the station.
const maxDocumentBytes = 256 << 10

// None of these quotes a payload, which may hold anything and would end in a log.
var (
	errLongDocument = fmt.Errorf("its payload is larger than %d KB", maxDocumentBytes>>10)
	errNoField      = errors.New("a message lacks the field")
	errNotObject    = errors.New("its payload is not a JSON object")
	errIsObject     = errors.New("its payload is JSON, so name the value's field with json=FIELD")
	errNotNumber    = errors.New("it is not a finite number, true or false")
	errNotTime      = errors.New("its timestamp is neither a Unix time since 2001, nor like 2027-01-08T14:30:00Z with a zone")
)

// document is a payload, or a part of one. It is parsed once, however many sensors read it.
type document struct {
	// name is as its object spells it.
	name     string
	text     []byte
	tooLarge bool
	parsed   bool
	// members is nil unless it is an object or an array. list is nil unless it is an array.
	members map[string]*document
	list    []*document
	// choosers are the fields that lead to it by a name.
	choosers []*field
	// readers are the fields of its topic, if it is a whole payload.
	readers []*field
	// These are made when they are first needed.
	spellings map[string][]*document
	names     []string
	read      map[*document]bool
	indexes   map[string]map[string][]*document
}

// parse leaves each member unparsed.
func (d *document) parse() {
	if d.parsed || !d.isCompound() {
		return
	}
	var members map[string]json.RawMessage
	var list []json.RawMessage
	if d.parsed = true; json.Unmarshal(d.text, &members) != nil && json.Unmarshal(d.text, &list) != nil {
		return
	}
	d.members = make(map[string]*document, len(members)+len(list))
	for name, text := range members {
		d.members[name] = &document{name: name, text: text}
	}
	for i, text := range list {
		d.list = append(d.list, &document{text: text})
		d.members[strconv.Itoa(i)] = d.list[i]
	}
}

func (d *document) isCompound() bool {
	text := bytes.TrimSpace(d.text)
	return len(text) > 0 && (text[0] == '{' || text[0] == '[')
}

// usual finds a member by its plain name. It is nil if there is none.
func (d *document) usual(name string) *document {
	if all := d.allUsual(name); len(all) > 0 {
		return all[len(all)-1]
	}
	return nil
}

// allUsual finds each member that has this plain name.
func (d *document) allUsual(name string) []*document {
	if d.parse(); d.spellings == nil && d.members != nil && d.list == nil {
		d.spellings = make(map[string][]*document, len(d.members))
		for _, spelt := range d.memberNames() {
			plain := plainName(spelt)
			d.spellings[plain] = append(d.spellings[plain], d.members[spelt])
		}
	}
	return d.spellings[name]
}

var separators = strings.NewReplacer("_", "", "-", "", ".", "", " ", "")

// plainName is the same for StatusCode and status_code.
func plainName(name string) string { return strings.ToLower(separators.Replace(name)) }

// check says why a payload cannot hold a field. An empty path stands for all of it.
func (d *document) check(path string) error {
	if d.tooLarge || len(d.text) > maxDocumentBytes {
		return errLongDocument
	} else if path == "" {
		return nil
	} else if d.parse(); d.members == nil {
		return errNotObject
	}
	return nil
}

// word is its text, without any quotes.
func (d *document) word() (word string) {
	text := bytes.TrimSpace(d.text)
	if len(text) > 0 && text[0] == '"' && json.Unmarshal(text, &word) == nil {
		return word
	}
	return string(text)
}

func (d *document) number(isPayload bool) (float64, error) {
	switch word := d.word(); {
	case word == "true":
		return 1, nil
	case word == "false":
		return 0, nil
	case isPayload && strings.HasPrefix(word, "{"):
		return 0, errIsObject
	default:
		return decimal(word)
	}
}

// decimal refuses the other forms that Go reads, such as NaN, 0x1p4 and 1_000.
func decimal(word string) (float64, error) {
	number, err := strconv.ParseFloat(word, 64)
	if err != nil || strings.Trim(word, "0123456789+-.eE") != "" {
		return 0, errNotNumber
	}
	return number, nil
}

var dateAndTime = regexp.MustCompile(`^(.{10})T`)

// time tells the unit of a Unix time by its size. No two units overlap from 2001 to 2255.
func (d *document) time() (time.Time, error) {
	const first, last = 1e9, 9e9
	word := d.word()
	if count, err := decimal(word); err == nil {
		for perSecond := 1.0; perSecond <= 1e9; perSecond *= 1000 {
			if seconds := count / perSecond; first <= seconds && seconds < last {
				return time.UnixMicro(int64(math.Round(seconds * 1e6))), nil
			}
		}
	}
	for _, zone := range []string{"Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC"} {
		if stamp, err := time.Parse("2006-01-02 15:04:05"+zone, dateAndTime.ReplaceAllString(word, "$1 ")); err == nil && stamp.Unix() >= first {
			return stamp, nil
		}
	}
	return time.Time{}, errNotTime
}
