# Ed25519 keys crashed nodes

- **Found by** an independent tester (a model).
- **How it showed.** A coordinator of an own authority died with "File does not contain valid private key".
- **Cause.** Netty's reader of keys takes only RSA, DSA and EC.
- **Fix.** Other kinds than RSA and EC are refused by name with exit 2, and the manual says so. So are other curves than P-256 and P-384:
  in a trial of five, P-521 failed every handshake, and secp256k1 and brainpoolP256r1 ended the nodes. Supporting them would be a feature.
- **Test.** `CertificatesTest.aKindOfKeyThatNodesCannotUseIsRefusedByName`
