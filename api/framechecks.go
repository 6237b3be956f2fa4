package api

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api/checksum"
)

// A frame's message lies between two checksums:
//
//	length | kind | ID, if the message is large | header check | message | message check
//
// The first covers all that comes before it, so a reader never waits for the bytes of a damaged length, nor
// acts on the ID of a large frame that it has yet to read. The second covers the message.
//
// All three additions are encoded as protobuf fields, and count in the length. A program that knows of no checks
// thus reads the frame as before, and a sender need not ask what its receiver knows. The first frame with a check
// tells the receiver that all later ones must have them.

const (
	idTag           = 1<<3 | byte(protowire.VarintType)
	headerCheckTag  = "\xad\x06" // field 101, fixed32
	messageCheckTag = "\xb5\x06" // field 102, fixed32
	checkBytes      = len(headerCheckTag) + checksum.Bytes
)

// appendHeader appends all that comes before a message of so many bytes, whose ID m may have.
func appendHeader(buf []byte, kind Kind, m Message, messageBytes int) []byte {
	start := len(buf)
	buf = append(buf, 0, 0, 0, 0, byte(kind))
	if messageBytes > SmallFrameBytes {
		if named, ok := m.(interface{ GetId() uint64 }); ok {
			buf = protowire.AppendVarint(append(buf, idTag), named.GetId())
		}
	}
	header := buf[start:]
	binary.BigEndian.PutUint32(header, uint32(len(header)-headerBytes+messageBytes+2*checkBytes))
	return checksum.Append(append(buf, headerCheckTag...), header)
}

func appendMessageCheck(buf []byte, message ...[]byte) []byte {
	return checksum.Append(append(buf, messageCheckTag...), message...)
}

// A FrameChecker checks the frames that arrive on one connection. Its zero value is for a new connection.
type FrameChecker struct {
	required bool // the sender has shown that it adds checks
}

// idBytes is the length of the ID that b begins with, if it does.
func idBytes(b []byte) int {
	if len(b) == 0 || b[0] != idTag {
		return 0
	}
	_, n := protowire.ConsumeVarint(b[1:])
	return 1 + max(n, 0)
}

// checkHeader takes the start of a frame: all of it, or at least to where its header check would end.
// It returns how many bytes lie between the kind and the message, which is zero for a frame without checks.
func (c *FrameChecker) checkHeader(start []byte) (lead int, sound bool) {
	at := headerBytes + idBytes(start[headerBytes:])
	if len(start) < at+checkBytes || string(start[at:at+len(headerCheckTag)]) != headerCheckTag {
		return 0, !c.required
	}
	c.required = true
	lead = at + checkBytes - headerBytes
	return lead, checksum.Matches(start[at+len(headerCheckTag):], start[:at]) && binary.BigEndian.Uint32(start) >= uint32(lead+checkBytes)
}

// checkMessage takes all that follows a frame's kind, and the lead from checkHeader. It returns the message alone.
func checkMessage(contents []byte, lead int) (message []byte, sound bool) {
	if lead == 0 { // Damage may have hidden the header check of a connection's first frame.
		return contents, !endsInCheck(contents)
	}
	end := len(contents) - checkBytes
	message, check := contents[lead:end:end], contents[end:]
	return message, string(check[:len(messageCheckTag)]) == messageCheckTag && checksum.Matches(check[len(messageCheckTag):], message)
}

// endsInCheck goes field by field, since a user's value may end in any bytes.
func endsInCheck(message []byte) bool {
	for len(message) > checkBytes {
		_, _, n := protowire.ConsumeField(message)
		if n < 0 {
			return false // It will not decode either.
		}
		message = message[n:]
	}
	return len(message) == checkBytes && string(message[:len(messageCheckTag)]) == messageCheckTag
}

// CutFrame splits off the first frame of data, if all of it is there and it is sound. A FrameReader says what is wrong with any other.
func (c *FrameChecker) CutFrame(data []byte) (kind Kind, message, rest []byte, ok bool) {
	if len(data) < headerBytes || uint64(binary.BigEndian.Uint32(data)) > uint64(len(data)-headerBytes) {
		return 0, nil, data, false
	}
	end := headerBytes + int(binary.BigEndian.Uint32(data))
	lead, ok := c.checkHeader(data[:end])
	if ok {
		message, ok = checkMessage(data[headerBytes:end], lead)
	}
	if !ok {
		return 0, nil, data, false
	}
	return Kind(data[4]), message, data[end:], true
}

// CutFrame is FrameChecker.CutFrame, for frames that are no connection's.
func CutFrame(data []byte) (kind Kind, message, rest []byte, ok bool) {
	return new(FrameChecker).CutFrame(data)
}
