package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"halden.example/bracket/api"
)

const (
	maxBodyBytes      = api.MaxRequestBytes
	maxInventoryBytes = 200 << 20
)

// bodyPatience is 10 s, and 1 s more for each MiB that a body may have.
func bodyPatience(limit int64) time.Duration { return time.Duration(10+limit>>20) * time.Second }

func readBody(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	tooLarge := func() error { return mistake("body_too_large", "the request body is larger than %d bytes", limit) }
	if r.ContentLength > limit {
		return nil, tooLarge()
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyPatience(limit))) // It fails only on a closed connection.
	var body []byte
	var err error
	if r.ContentLength > maxBodyBytes { // Growing a buffer to this size takes copies that the runtime cannot interrupt.
		body = make([]byte, r.ContentLength)
		_, err = io.ReadFull(r.Body, body)
	} else {
		body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, tooLarge()
	}
	if err != nil {
		return nil, mistake("bad_body", "cannot read the request body: %v", err)
	}
	return body, control.SetReadDeadline(time.Time{})
}

// decodeJSON accepts exactly one object, with no field that into lacks.
func decodeJSON(body []byte, into any) error {
	body, err := asUTF8(body)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return explainJSONError(err, into)
	}
	if len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return mistake("bad_json", "the body goes on after its JSON object, at byte %d", decoder.InputOffset())
	}
	return nil
}

// asUTF8 follows a byte-order mark, and refuses other encodings: package json would put U+FFFD in place of their letters.
func asUTF8(body []byte) (_ []byte, err error) {
	if len(body) > 0 && body[0] >= utf8.RuneSelf {
		body, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), body)
	}
	if err != nil || !utf8.Valid(body) || bytes.IndexByte(body, 0) >= 0 {
		return nil, mistake("bad_json", "the body is not UTF-8; in PowerShell, add -ContentType 'application/json; charset=utf-8'")
	}
	return body, nil
}

func explainJSONError(err error, into any) error {
	if known, ok := errors.AsType[*api.Error](err); ok {
		return known
	}
	if errors.Is(err, io.EOF) {
		return mistake("bad_json", "the body is empty, and must be a JSON object")
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return mistake("bad_json", "the body is not JSON: %v, at byte %d", syntax, syntax.Offset)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if wrong.Field == "" {
			return mistake("bad_json", "the body must be a JSON object, not a JSON %.40s", wrong.Value)
		}
		return mistake("wrong_type", "%s must be %s, not the JSON %.40s", wrong.Field, typeInWords(wrong.Type), wrong.Value)
	}
	if name, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return mistake("unknown_field", "unknown field %.60s; the fields are %s", name, strings.Join(fieldNames(into), ", "))
	}
	return mistake("bad_json", "cannot read the JSON body: %.200s", err)
}

func typeInWords(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Bool:
		return "true or false"
	case reflect.Int, reflect.Uint64:
		return "a whole number"
	case reflect.Float64:
		return "a number"
	case reflect.Slice:
		return "a list"
	case reflect.Struct:
		return "an object"
	default:
		return "a string"
	}
}

func fieldNames(pointer any) []string {
	var names []string
	for _, field := range reflect.VisibleFields(reflect.TypeOf(pointer).Elem()) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			names = append(names, name)
		}
	}
	return names
}
