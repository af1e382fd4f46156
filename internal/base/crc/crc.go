// Package crc computes the CRC of an object from those of its parts.
package crc

import (
	"math/bits"

	"github.com/minio/crc64nvme"
)

// Compute64 returns the CRC-64/NVME of data.
func Compute64(data []byte) uint64 { return crc64nvme.Checksum(data) }

// Combine64 is CombineValues for the results of Compute64.
func Combine64(prefixCRC, suffixCRC uint64, suffixSize int64) uint64 {
	return CombineValues(crc64nvme.NVME, prefixCRC, suffixCRC, suffixSize)
}

// CombineValues returns the CRC of a concatenation without reading it. polynomial is bit-reversed.
func CombineValues(polynomial, prefixCRC, suffixCRC uint64, suffixSize int64) uint64 {
	// crc(prefix + suffix) = crc(prefix) * x^(8 suffixSize) + crc(suffix), modulo the polynomial.
	power := getUnitBit(polynomial) >> 8
	for exponent := suffixSize; exponent > 0; exponent >>= 1 {
		if exponent&1 != 0 {
			prefixCRC = multiplyModulo(prefixCRC, power, polynomial)
		}
		power = multiplyModulo(power, power, polynomial)
	}
	return prefixCRC ^ suffixCRC
}

// getUnitBit returns the bit that represents x^0, which every CRC polynomial contains.
func getUnitBit(polynomial uint64) uint64 { return 1 << (bits.Len64(polynomial) - 1) }

func multiplyModulo(left, right, polynomial uint64) uint64 {
	var product uint64
	for bit := getUnitBit(polynomial); bit != 0; bit >>= 1 {
		if left&bit != 0 {
			product ^= right
		}
		right = (right >> 1) ^ (polynomial * (right & 1))
	}
	return product
}
