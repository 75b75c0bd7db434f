package wire

import (
	"bytes"
	"compress/flate"
	"io"
	"sync"
	"time"
)

// maxSensorList bounds a sensor list once it is inflated.
const maxSensorList = 64 << 20

func (c *Codec) order(o *Order) {
	s := c.answer(o)
	if s != nil {
		s.seq = o.Ack - 1
	} else {
		s = c.station(&o.Station)
	}
	lease := [...]time.Duration{o.VouchEvery, o.VouchFor, o.Patience}
	var (
		noAck, skips         = o.Ack == 0, o.Ack != 0 && o.Ack != s.seq+1
		commands, newLease   = len(o.Commands) > 0, lease != s.lease
		welcomes, sensorList = o.Incarnation != 0, o.SensorList != nil
		rejects, added       = o.Rejected != 0, orderAdditions.anyIn(&c.coder, o)
	)
	c.flags(&commands, &noAck, &skips, &o.VouchNow, &newLease, &welcomes, &sensorList, &rejects, &o.Resend, &o.Resync, &o.Unlisted, &o.Displaced, &o.Contested, &added)
	if skips {
		s.seq += uint64(c.int(int64(o.Ack - s.seq)))
	} else if !noAck {
		s.seq++
	}
	if !noAck {
		o.Ack = s.seq
	}
	for i := 0; newLease && i < len(lease); i++ {
		s.lease[i] = c.duration(lease[i])
	}
	o.VouchEvery, o.VouchFor, o.Patience = s.lease[0], s.lease[1], s.lease[2]
	if welcomes {
		o.Incarnation = c.uint(o.Incarnation)
	}
	if rejects {
		o.Rejected = c.uint(o.Rejected)
	}
	if sensorList {
		o.SensorList = c.sensorList(o.SensorList)
	}
	o.Commands = list(&c.coder, commands, o.Commands, func(command *Command) { c.command(command, s) })
	orderAdditions.code(&c.coder, added, o)
}

func (c *coder) sensorList(l *SensorList) *SensorList {
	if c.reading {
		return c.inflate(c.bytes(nil))
	}
	c.bytes(deflate(l))
	return l
}

// A compressor takes a megabyte, so they are shared.
var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
	return w
}}

// deflate shrinks a sensor list about tenfold, since a station's sensors have names and sources that are much alike.
func deflate(sensorList *SensorList) []byte {
	var packed bytes.Buffer
	w := compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(&packed)
	// None of these can fail in memory.
	plain, _ := sensorList.MarshalMsg(nil)
	_, _ = w.Write(plain)
	_ = w.Close()
	return packed.Bytes()
}

func (c *coder) inflate(packed []byte) *SensorList {
	sensorList := new(SensorList)
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxSensorList))
	if err == nil {
		plain, err = sensorList.UnmarshalMsg(plain)
	}
	if c.entries += len(sensorList.Sensors); err != nil || len(plain) > 0 || c.entries > maxEntries {
		c.fail()
	}
	return sensorList
}
