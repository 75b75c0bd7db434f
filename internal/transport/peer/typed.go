package peer

import "github.com/tinylib/msgp/msgp"

// Message is a pointer to a type whose MessagePack encoding has been generated.
type Message[T any] interface {
	*T
	msgp.Marshaler
	msgp.Unmarshaler
}

// Typed opens a stream of one type of message. Neither function may change a message.
// Fields are encoded by position, so a type gains them only at its end.
func Typed[T any, M Message[T]](m *Mesh, name string, receive func(from int, message *T)) (send func(to int, message *T)) {
	stream := m.Stream(name, func(from int, data []byte) {
		message := new(T)
		if _, err := Decode(data, M(message)); err != nil {
			m.config.Log.Warn("dropped a malformed message", "stream", name, "server", from, "cause", err)
			return
		}
		receive(from, message)
	})
	return func(to int, message *T) {
		data, err := M(message).MarshalMsg(nil)
		if err != nil {
			m.config.Log.Error("cannot encode a message", "stream", name, "cause", err)
			return
		}
		stream.Send(to, data)
	}
}

// Decode reads one value, and returns the rest. Generated decoders allocate for whatever length a list claims, so it first sees that the value is whole.
func Decode(data []byte, into msgp.Unmarshaler) (rest []byte, err error) {
	if _, err := msgp.Skip(data); err != nil {
		return nil, err
	}
	return into.UnmarshalMsg(data)
}
