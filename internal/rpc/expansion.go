package rpc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// An empty element takes 2 bytes on the wire and up to 200 once decoded, so a message's size alone does not bound its
// memory.
const (
	// uncheckedMessageBytes covers the requests of a small put or get.
	uncheckedMessageBytes = 512
	// A message may have baseElementCount elements, and one more for each minElementBytes of its size.
	baseElementCount = uncheckedMessageBytes / 2
	minElementBytes  = 10
	// maxElementCount admits a commit of 10,000 parts, which has two elements for each.
	maxElementCount = 32 << 10
	// maxUnknownBytes bounds the fields of a newer schema, which decoding retains and no validation sees.
	maxUnknownBytes = 1 << 10
)

// messageContents counts what a decoder would allocate.
type messageContents struct {
	// elementCount includes nested messages, strings, byte strings and packed lists.
	elementCount int
	unknownBytes int
}

// ComputeElementLimit returns how many nested messages, strings, byte strings and packed lists a request may have.
func ComputeElementLimit(messageBytes int) int {
	return min(baseElementCount+messageBytes/minElementBytes, maxElementCount)
}

// checkExpansion refuses an encoding of message that would take far more memory than its size.
func checkExpansion(message Message, encoded []byte) error {
	if len(encoded) <= uncheckedMessageBytes {
		return nil
	}
	reflected, hasSchema := message.(protoreflect.ProtoMessage)
	if !hasSchema {
		return nil
	}
	var contents messageContents
	err := contents.addMessage(reflected.ProtoReflect().Descriptor(), encoded)
	if err != nil {
		return err
	}
	limit := ComputeElementLimit(len(encoded))
	if contents.elementCount > limit {
		return fmt.Errorf(
			"it has %d elements in %d bytes, the limit for that size is %d", contents.elementCount, len(encoded), limit,
		)
	}
	if contents.unknownBytes > maxUnknownBytes {
		return fmt.Errorf("it has %d bytes of unknown fields, the limit is %d", contents.unknownBytes, maxUnknownBytes)
	}
	return nil
}

// addMessage recurses no deeper than the schema, in which no message contains itself.
func (c *messageContents) addMessage(schema protoreflect.MessageDescriptor, encoded []byte) error {
	fields := schema.Fields()
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return protowire.ParseError(fieldBytes)
		}
		field := fields.ByNumber(number)
		switch {
		case field == nil:
			c.unknownBytes += fieldBytes
		case wireType == protowire.BytesType:
			c.elementCount++
			if field.Message() != nil {
				_, _, tagBytes := protowire.ConsumeTag(encoded)
				nested, _ := protowire.ConsumeBytes(encoded[tagBytes:])
				err := c.addMessage(field.Message(), nested)
				if err != nil {
					return err
				}
			}
		}
		encoded = encoded[fieldBytes:]
	}
	return nil
}
