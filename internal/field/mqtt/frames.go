package mqtt

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/eclipse/paho.mqtt.golang/packets"
)

// MaxMessageBytes leaves room for the birth of a node with tens of thousands of metrics.
const MaxMessageBytes = 4 << 20

var errTooLarge = fmt.Errorf("a message is larger than %d MB", MaxMessageBytes>>20)

// frames cuts a connection's bytes into packets. Of a message that is too large it gives only the start, which holds the topic.
// To close the connection instead would let one retained message silence every sensor for good.
type frames struct {
	partial []byte
	// skip is what is left of such a message.
	skip int
}

func (f *frames) cut(data []byte, visit func(p packets.ControlPacket, whole bool) error) error {
	const longestLength, longestStart = 4, 2 + 1<<16 + 2
	skipped := min(f.skip, len(data))
	f.skip, f.partial = f.skip-skipped, append(f.partial, data[skipped:]...)
	for len(f.partial) > 1 {
		length, n := binary.Uvarint(f.partial[1:min(len(f.partial), 1+longestLength)])
		whole, size := length <= MaxMessageBytes, 1+n+int(length)
		var packet []byte
		switch {
		case n == 0 && len(f.partial) > longestLength, !whole && f.partial[0]>>4 != packets.Publish:
			return errNotMQTT
		case n > 0 && whole && len(f.partial) >= size:
			packet = f.partial[:size]
		case !whole && len(f.partial) >= 1+n+longestStart:
			packet = append(binary.AppendUvarint([]byte{f.partial[0]}, longestStart), f.partial[1+n:][:longestStart]...)
		default:
			return nil
		}
		f.skip, f.partial = max(0, size-len(f.partial)), f.partial[min(size, len(f.partial)):]
		p, err := packets.ReadPacket(bytes.NewReader(packet))
		if err != nil {
			return errNotMQTT
		}
		if err := visit(p, whole); err != nil {
			return err
		}
	}
	return nil
}
