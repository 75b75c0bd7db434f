package mqtt

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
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
	text     []byte
	tooLarge bool
	parsed   bool
	// members is nil unless it is an object or an array.
	members map[string]*document
}

// UnmarshalJSON leaves a member unparsed.
func (d *document) UnmarshalJSON(text []byte) error {
	d.text = bytes.Clone(text)
	return nil
}

func (d *document) parse() {
	if d.parsed {
		return
	}
	if d.parsed = true; json.Unmarshal(d.text, &d.members) == nil {
		return
	}
	var list []*document
	if json.Unmarshal(d.text, &list) == nil {
		d.members = map[string]*document{}
		for i, member := range list {
			d.members[strconv.Itoa(i)] = member
		}
	}
}

// find follows a path with dots in it, unless a member has that very name. It is nil if there is none.
func (d *document) find(path string) []byte {
	d.parse()
	if member, found := d.members[path]; member != nil {
		return member.text
	} else if found {
		return []byte("null")
	}
	first, rest, _ := strings.Cut(path, ".")
	if member, found := d.members[first]; member != nil {
		return member.find(rest)
	} else if found {
		return []byte("null")
	}
	return nil
}

// word is the text of a field without its quotes, or of the whole payload if the path is empty.
func (d *document) word(path string) (string, error) {
	text := d.text
	switch {
	case d.tooLarge || len(text) > maxDocumentBytes:
		return "", errLongDocument
	case path != "":
		if text = d.find(path); d.members == nil {
			return "", errNotObject
		} else if text == nil {
			return "", fmt.Errorf("%w %q", errNoField, path)
		}
	}
	if text = bytes.TrimSpace(text); len(text) > 1 && text[0] == '"' && text[len(text)-1] == '"' {
		text = text[1 : len(text)-1]
	}
	return string(text), nil
}

func (d *document) number(path string) (float64, error) {
	switch word, err := d.word(path); {
	case err != nil:
		return 0, err
	case word == "true":
		return 1, nil
	case word == "false":
		return 0, nil
	case path == "" && strings.HasPrefix(word, "{"):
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

// time tells the unit of a Unix time by its size. No two units overlap from 2001 to 2255.
func (d *document) time(path string) (time.Time, error) {
	const first, last = 1e9, 9e9
	word, err := d.word(path)
	if err != nil {
		return time.Time{}, err
	}
	if count, err := decimal(word); err == nil {
		for perSecond := 1.0; perSecond <= 1e9; perSecond *= 1000 {
			if seconds := count / perSecond; first <= seconds && seconds < last {
				return time.UnixMicro(int64(math.Round(seconds * 1e6))), nil
			}
		}
	} else if stamp, err := time.Parse(time.RFC3339, strings.Replace(word, " ", "T", 1)); err == nil && stamp.Unix() >= first {
		return stamp, nil
	}
	return time.Time{}, errNotTime
}
