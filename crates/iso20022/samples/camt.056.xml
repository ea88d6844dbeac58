<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08">
  <FIToFIPmtCxlReq>
    <Assgnmt>
      <Id>RECALL-1</Id>
      <Assgnr><Agt><FinInstnId><ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><ClrSysMmbId><MmbId>8</MmbId></ClrSysMmbId></FinInstnId></Agt></Assgne>
      <CreDtTm>2026-01-06T10:00:00Z</CreDtTm>
    </Assgnmt>
    <Undrlyg>
      <TxInf>
        <OrgnlTxId>TX-1</OrgnlTxId>
        <OrgnlUETR>5b0c1f6e-7a39-4d52-9c1e-3f8a2d64b701</OrgnlUETR>
        <CxlRsnInf><Rsn><Cd>AM09</Cd></Rsn></CxlRsnInf>
      </TxInf>
    </Undrlyg>
  </FIToFIPmtCxlReq>
</Document>
