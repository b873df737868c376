package directory

import (
	"encoding/binary"
	"net/netip"
	"strings"

	"custody/internal/protocol"
)

// A packed record is a PeerRecord without its ID, in about a quarter of the memory: peerFlags, the revision,
// the optional fields that the flags announce, and the texts up to the last that is not empty. It never leaves the process.

// peerFlags is the first byte of a packed record. Its two low bits are the protocol.PeerState.
type peerFlags uint8

const (
	stateMask        peerFlags = 3
	flagOutboundOnly peerFlags = 2 << iota
	flagKeepsPorts
	flagHasRelays
	flagHasAbsence // PeerRecord.AbsentSince is not zero.
	flagAbsent     // The absence has taken effect in this table.
	flagEligible
)

func (f peerFlags) hasAny(flags peerFlags) bool { return f&flags != 0 }

func selectFlag(flag peerFlags, isSet bool) peerFlags {
	if isSet {
		return flag
	}
	return 0
}

// textForm is the low two bits of the varint that starts a packed text. The other bits are a length or an index.
type textForm uint64

const (
	formLiteral textForm = iota
	formAddrPort
	formAddressPrefix // The first bytes of the record's address, as in the default failure domain.
	formDictionary
	formCount
)

// The dictionary never shrinks, so its size is bounded. Failure domains, which may all differ, leave headroom for the software versions, which most peers share.
const (
	maxDomainDictionarySize = 768
	maxDictionarySize       = 896
)

// recordCodec packs and unpacks the records of one table.
type recordCodec struct {
	dictionary []string
	indexes    map[string]int // Into dictionary.
}

func (c *recordCodec) addToDictionary(text string, maxSize int) {
	if c.indexes == nil {
		c.indexes = map[string]int{}
	}
	if _, exists := c.indexes[text]; !exists && len(c.dictionary) < maxSize {
		c.indexes[text] = len(c.dictionary)
		c.dictionary = append(c.dictionary, text)
	}
}

func (c *recordCodec) packRecord(packed []byte, record *protocol.PeerRecord, flags peerFlags) []byte {
	reachability := &record.Reachability
	flags |= peerFlags(record.State) | selectFlag(flagOutboundOnly, reachability.IsOutboundOnly) | selectFlag(flagKeepsPorts, reachability.KeepsPorts) |
		selectFlag(flagHasRelays, reachability.Relays != [protocol.RelayCount]protocol.PeerID{}) | selectFlag(flagHasAbsence, record.AbsentSince != 0)
	packed = binary.AppendUvarint(append(packed, byte(flags)), record.Revision)
	if flags.hasAny(flagHasAbsence) {
		packed = binary.BigEndian.AppendUint64(packed, uint64(record.AbsentSince))
	}
	if flags.hasAny(flagHasRelays) {
		for _, relay := range reachability.Relays {
			packed = binary.BigEndian.AppendUint64(packed, uint64(relay))
		}
	}
	c.addToDictionary(record.SoftwareVersion, maxDictionarySize)
	if !strings.HasPrefix(record.Address, record.Domain) {
		c.addToDictionary(record.Domain, maxDomainDictionarySize)
	}
	packed = c.packText(packed, record.Address, "")
	texts := []string{record.Domain, record.SoftwareVersion, reachability.SecondAddress, string(record.Fault)}
	for len(texts) > 0 && texts[len(texts)-1] == "" {
		texts = texts[:len(texts)-1]
	}
	for _, text := range texts {
		packed = c.packText(packed, text, record.Address)
	}
	return packed
}

func (c *recordCodec) packText(packed []byte, text, address string) []byte {
	appendHeader := func(form textForm, value int) []byte {
		return binary.AppendUvarint(packed, uint64(textForm(value)*formCount+form))
	}
	if strings.HasPrefix(address, text) {
		return appendHeader(formAddressPrefix, len(text))
	}
	if index, exists := c.indexes[text]; exists {
		return appendHeader(formDictionary, index)
	}
	if parsed, err := netip.ParseAddrPort(text); err == nil && parsed.String() == text {
		encoded, _ := parsed.MarshalBinary() // It never fails.
		return append(appendHeader(formAddrPort, len(encoded)), encoded...)
	}
	return append(appendHeader(formLiteral, len(text)), text...)
}

func (c *recordCodec) unpackRecord(id protocol.PeerID, packed []byte) protocol.PeerRecord {
	takeBytes := func(count int) (taken []byte) {
		taken, packed = packed[:count], packed[count:]
		return taken
	}
	takeVarint := func() uint64 {
		value, size := binary.Uvarint(packed)
		packed = packed[size:]
		return value
	}
	flags := peerFlags(takeBytes(1)[0])
	record := protocol.PeerRecord{
		ID: id, Revision: takeVarint(), State: protocol.PeerState(flags & stateMask),
		Reachability: protocol.Reachability{IsOutboundOnly: flags.hasAny(flagOutboundOnly), KeepsPorts: flags.hasAny(flagKeepsPorts)},
	}
	if flags.hasAny(flagHasAbsence) {
		record.AbsentSince = protocol.Timestamp(binary.BigEndian.Uint64(takeBytes(8)))
	}
	if flags.hasAny(flagHasRelays) {
		for index := range record.Reachability.Relays {
			record.Reachability.Relays[index] = protocol.PeerID(binary.BigEndian.Uint64(takeBytes(8)))
		}
	}
	takeText := func() string {
		if len(packed) == 0 {
			return ""
		}
		header := textForm(takeVarint())
		switch value := int(header / formCount); header % formCount {
		case formAddressPrefix:
			return record.Address[:value]
		case formDictionary:
			return c.dictionary[value]
		case formAddrPort:
			var parsed netip.AddrPort
			_ = parsed.UnmarshalBinary(takeBytes(value)) // packText has encoded it.
			return parsed.String()
		default:
			return string(takeBytes(value))
		}
	}
	record.Address = takeText()
	record.Domain, record.SoftwareVersion, record.Reachability.SecondAddress = takeText(), takeText(), takeText()
	record.Fault = protocol.RefusalReason(takeText())
	return record
}
