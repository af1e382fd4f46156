package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestEachFieldOfABucketNameHashIsFound(t *testing.T) {
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		descriptor := messageType.Descriptor()
		_, nameHash := FindBucketNameHash(messageType.New().Interface())
		require.Equal(t, descriptor.Fields().ByName("bucket_name_hash") != nil, nameHash != nil, descriptor.Name())
		return true
	})
}
