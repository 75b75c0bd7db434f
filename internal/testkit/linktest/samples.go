package linktest

import (
	"fmt"
	"reflect"

	"halden.example/bracket/internal/testkit/testtool"
)

// sampleCount is enough to tell any seven flags in a row apart.
const sampleCount = 3

// samples encodes messages in which neighbouring fields differ, and each list has one item.
func samples(of reflect.Type) (all [][]byte) {
	for sample := range sampleCount {
		v := reflect.New(of)
		(&filler{sample: sample}).fill(v.Elem())
		all = append(all, testtool.MustGet(v.Interface().(Message).MarshalMsg(nil)))
	}
	return all
}

type filler struct{ sample, flags, numbers int }

func (f *filler) fill(v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		for _, field := range sentFields(v.Type()) {
			f.fill(v.FieldByIndex(field.Index))
		}
	case reflect.Pointer:
		v.Set(f.filled(v.Type().Elem()).Addr())
	case reflect.Slice:
		v.Set(reflect.Append(v, f.filled(v.Type().Elem())))
	case reflect.Array:
		f.fill(v.Index(0))
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(f.filled(v.Type().Key()), f.filled(v.Type().Elem()))
	case reflect.Bool:
		v.SetBool((f.flags%(1<<sampleCount-1)+1)>>f.sample&1 == 1)
		f.flags++
	case reflect.String:
		v.SetString(fmt.Sprint("s", f.number()))
	default:
		v.Set(reflect.ValueOf(f.number()).Convert(v.Type()))
	}
}

func (f *filler) filled(of reflect.Type) reflect.Value {
	v := reflect.New(of).Elem()
	f.fill(v)
	return v
}

// number fits any type.
func (f *filler) number() int {
	f.numbers = f.numbers%127 + 1
	return f.numbers
}

// EachLeaf visits every number, flag and string that is sent, in order.
func EachLeaf(v reflect.Value, visit func(path string, leaf reflect.Value)) { walk(v, "", visit) }

func walk(v reflect.Value, path string, visit func(string, reflect.Value)) {
	switch v.Kind() {
	case reflect.Invalid:
	case reflect.Struct:
		for _, field := range sentFields(v.Type()) {
			walk(v.FieldByIndex(field.Index), path+"."+field.Name, visit)
		}
	case reflect.Pointer:
		walk(v.Elem(), path, visit)
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, item := range v.Seq2() {
			walk(item, path, visit)
		}
	default:
		visit(path, v)
	}
}

// structsIn names the structs that a type is made of, some more than once.
func structsIn(of reflect.Type) (names []string) {
	switch of.Kind() {
	case reflect.Struct:
		for _, field := range sentFields(of) {
			names = append(names, structsIn(field.Type)...)
		}
		return append(names, of.String())
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return structsIn(of.Elem())
	}
	return nil
}
