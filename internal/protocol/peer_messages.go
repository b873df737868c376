package protocol

// peerRegistrations uses kinds 130 to 179.
var peerRegistrations = []registration{}
