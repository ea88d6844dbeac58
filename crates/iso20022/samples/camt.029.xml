<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.029.001.09">
  <RsltnOfInvstgtn>
    <Assgnmt>
      <Id>ANSWER-1</Id>
      <Assgnr><Agt><FinInstnId><ClrSysMmbId><MmbId>8</MmbId></ClrSysMmbId></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId></FinInstnId></Agt></Assgne>
      <CreDtTm>2026-01-06T10:59:00Z</CreDtTm>
    </Assgnmt>
    <Sts><Conf>CNCL</Conf></Sts>
    <CxlDtls>
      <TxInfAndSts>
        <OrgnlTxId>TX-1</OrgnlTxId>
        <OrgnlUETR>5b0c1f6e-7a39-4d52-9c1e-3f8a2d64b701</OrgnlUETR>
      </TxInfAndSts>
    </CxlDtls>
  </RsltnOfInvstgtn>
</Document>
