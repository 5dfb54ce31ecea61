// Package wire encodes the Go structs that nodes send to each other and keep in their ledgers.
//
// Values are CBOR maps keyed by field name, so a release may add fields, and
// renaming a field changes the format.
package wire

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoder = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339NanoUTC}.UserBufferEncMode())
	decoder = must(cbor.DecOptions{MaxArrayElements: 1 << 22, MaxMapPairs: 1 << 22, UTF8: cbor.UTF8DecodeInvalid}.DecMode())
)

// must is for errors that only a mistake in this program's own types can cause.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Append adds the encoding of v to dst. Equal values encode alike.
func Append(dst []byte, v any) []byte {
	buf := bytes.NewBuffer(dst)
	must(0, encoder.MarshalToBuffer(v, buf))
	return buf.Bytes()
}

// Bulk is encoded as any other bytes are. Decoding leaves it where it lies in the data.
type Bulk []byte

// UnmarshalBinary is how the decoder sets it.
func (b *Bulk) UnmarshalBinary(data []byte) error {
	*b = slices.Clip(data)
	return nil
}

// Decode fills v from data, which only Bulk fields keep.
func Decode(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// DecodeArray fills the values that the fields point to from an array, such as Append makes of the same pointers.
// Fields beyond the array's end are left alone, and so are elements beyond the last field.
func DecodeArray(data []byte, fields []any) error {
	var elements []cbor.RawMessage
	err := Decode(data, &elements)
	for i := 0; err == nil && i < min(len(elements), len(fields)); i++ {
		err = Decode(elements[i], fields[i])
	}
	return err
}

// A Union encodes any of a fixed set of struct types as one byte for its kind, then its fields.
type Union struct {
	types map[byte]reflect.Type
	kinds map[reflect.Type]byte
}

// NewUnion takes a value of each type by its kind. A kind must never be given to another type.
func NewUnion(members map[byte]any) *Union {
	u := &Union{types: map[byte]reflect.Type{}, kinds: map[reflect.Type]byte{}}
	for kind, v := range members {
		u.types[kind], u.kinds[reflect.TypeOf(v)] = reflect.TypeOf(v), kind
	}
	return u
}

// A Carrier is a member of a union with bulk data, which follows its fields and is copied at neither end.
// Its pointer has the method Load(cargo []byte) error, which is given the parts joined, and may keep them.
type Carrier interface{ Cargo() [][]byte }

type loader interface{ Load(cargo []byte) error }

// Split is Append, but leaves a Carrier's cargo for the caller to send after the rest.
func (u *Union) Split(dst []byte, v any) (fields []byte, cargo [][]byte) {
	kind, ok := u.kinds[reflect.TypeOf(v)]
	if !ok {
		panic(fmt.Sprintf("wire: %T has no kind", v))
	}
	if c, ok := v.(Carrier); ok {
		cargo = c.Cargo()
	}
	return Append(append(dst, kind), v), cargo
}

// Append adds the encoding of v, which must be of one of the union's types, to dst.
func (u *Union) Append(dst []byte, v any) []byte {
	dst, cargo := u.Split(dst, v)
	for _, part := range cargo {
		dst = append(dst, part...)
	}
	return dst
}

// Decode returns the value that Append encoded. Only a Carrier or a Bulk field may keep data.
func (u *Union) Decode(data []byte) (any, error) {
	if len(data) == 0 {
		return nil, errors.New("empty message")
	}
	t, ok := u.types[data[0]]
	if !ok {
		return nil, fmt.Errorf("message of unknown kind %d", data[0])
	}
	v := reflect.New(t)
	if err := decodeMember(data[1:], v.Interface()); err != nil {
		return nil, fmt.Errorf("malformed %s: %w", t, err)
	}
	return v.Elem().Interface(), nil
}

func decodeMember(data []byte, v any) error {
	carrier, ok := v.(loader)
	if !ok {
		return Decode(data, v)
	}
	cargo, err := decoder.UnmarshalFirst(data, v)
	if err != nil {
		return err
	}
	return carrier.Load(cargo)
}
