// Package linktest checks that a MessagePack message can pass between releases. Package wire has the rules.
package linktest

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/testkit/testtool"
)

// Message is a pointer to a type whose encoding has been generated.
type Message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// Check demands that every struct within each message can gain fields, and that its recorded bytes still mean what they did.
func Check(t *testing.T, messages ...Message) {
	t.Helper()
	for _, m := range messages {
		of := reflect.TypeOf(m).Elem()
		t.Run(of.Name(), func(t *testing.T) {
			checkGrowth(t, of)
			checkRecordings(t, of)
		})
	}
}

func checkGrowth(t *testing.T, of reflect.Type) {
	for _, sent := range samples(of) {
		grown, _ := grow(nil, sent, of)
		if bytes.Equal(grown, sent) {
			t.Fatal("it holds no struct, and so cannot gain a field")
		}
		got, err := decode(of, grown)
		if err != nil {
			t.Fatalf("it cannot be read with a field added to each struct, so one lacks msgp:vartuple: %v", err)
		}
		if want := testtool.MustGet(decode(of, sent)); !reflect.DeepEqual(got.Interface(), want.Interface()) {
			t.Fatalf("with a field added to each struct, it reads as\n%+v\nand not as\n%+v", got, want)
		}
	}
}

func decode(of reflect.Type, data []byte) (reflect.Value, error) {
	v := reflect.New(of)
	_, err := v.Interface().(Message).UnmarshalMsg(data)
	return v.Elem(), err
}

// Grown encodes a message as a later release might, with one more field in each struct.
func Grown(m Message) []byte {
	grown, _ := grow(nil, testtool.MustGet(m.MarshalMsg(nil)), reflect.TypeOf(m))
	return grown
}

// grow copies one encoded value, and returns what follows it too.
func grow(to, from []byte, of reflect.Type) (grown, rest []byte) {
	if of.Kind() == reflect.Pointer {
		of = of.Elem()
	}
	var items []reflect.Type
	if n, rest, err := msgp.ReadMapHeaderBytes(from); err == nil && of.Kind() == reflect.Map {
		for to, from = msgp.AppendMapHeader(to, n), rest; n > 0; n-- {
			items = append(items, of.Key(), of.Elem())
		}
	} else if n, rest, err := msgp.ReadArrayHeaderBytes(from); err != nil {
		rest = testtool.MustGet(msgp.Skip(from))
		return append(to, from[:len(from)-len(rest)]...), rest
	} else if from = rest; of.Kind() == reflect.Struct {
		to = msgp.AppendArrayHeader(to, n+1)
		for _, field := range sentFields(of) {
			items = append(items, field.Type)
		}
	} else {
		for to = msgp.AppendArrayHeader(to, n); n > 0; n-- {
			items = append(items, of.Elem())
		}
	}
	for _, item := range items {
		to, from = grow(to, from, item)
	}
	if of.Kind() == reflect.Struct {
		to = testtool.MustGet(msgp.AppendIntf(to, []any{"later", 1.5, []any{true}}))
	}
	return to, from
}

// sentFields has none for a type of the HTTP interface, which travels as JSON.
func sentFields(of reflect.Type) (fields []reflect.StructField) {
	for field := range of.Fields() {
		if field.IsExported() && field.Tag.Get("msg") != "-" && !strings.HasSuffix(of.PkgPath(), "/api") {
			fields = append(fields, field)
		}
	}
	return fields
}
