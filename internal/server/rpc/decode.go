package rpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/base/contain"
)

// DecodeJSON accepts exactly one object, with no field that into lacks.
func DecodeJSON(body []byte, into any) (err error) {
	defer contain.Panic("decoding the request", &err)
	body, err = asUTF8(body)
	if err != nil {
		return err
	}
	err = decodeStrictly(body, into)
	if _, wrongType := errors.AsType[*json.UnmarshalTypeError](err); wrongType {
		err = decodeStrictly(stringOrNumber.ReplaceAllFunc(body, func(token []byte) []byte { return []byte(asInteger(string(token))) }), into)
	}
	if err != nil {
		return explainJSONError(err, into)
	}
	return nil
}

func decodeStrictly(body []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return &api.Error{Code: "bad_json", Message: fmt.Sprint("the body goes on after its JSON object, at byte ", decoder.InputOffset())}
	}
	return nil
}

// asUTF8 follows a byte-order mark, and refuses other encodings: package json would put U+FFFD in place of their letters.
func asUTF8(body []byte) (_ []byte, err error) {
	if len(body) > 0 && body[0] >= utf8.RuneSelf {
		body, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), body)
	}
	if err != nil || !utf8.Valid(body) || bytes.IndexByte(body, 0) >= 0 {
		return nil, Mistake("bad_json", "the body is not UTF-8; in PowerShell, add -ContentType 'application/json; charset=utf-8'")
	}
	return body, nil
}

func explainJSONError(err error, into any) error {
	if known, ok := errors.AsType[*api.Error](err); ok {
		return known
	}
	if errors.Is(err, io.EOF) {
		return Mistake("bad_json", "the body is empty, and must be a JSON object")
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return Mistake("bad_json", "the body is not JSON: %v, at byte %d", syntax, syntax.Offset)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if wrong.Field == "" {
			return Mistake("bad_json", "the body must be a JSON object, not a JSON %.40s", wrong.Value)
		}
		return Mistake("wrong_type", "%s must be %s, not the JSON %.40s", wrong.Field, typeInWords(wrong.Type), wrong.Value)
	}
	if name, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return Mistake("unknown_field", "unknown field %.60s; the fields are %s", name, strings.Join(FieldNames(into), ", "))
	}
	return Mistake("bad_json", "cannot read the JSON body: %.200s", err)
}

func typeInWords(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Bool:
		return "true or false"
	case reflect.Int, reflect.Int32, reflect.Int64, reflect.Uint32, reflect.Uint64:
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

// FieldNames lists the JSON names of a struct.
func FieldNames(pointer any) []string {
	var names []string
	for _, field := range reflect.VisibleFields(reflect.TypeOf(pointer).Elem()) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			names = append(names, name)
		}
	}
	return names
}
