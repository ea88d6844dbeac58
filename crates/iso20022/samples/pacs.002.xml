<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">
  <FIToFIPmtStsRpt>
    <GrpHdr><MsgId>VERDICT-1</MsgId><CreDtTm>2026-01-05T09:30:01Z</CreDtTm></GrpHdr>
    <TxInfAndSts>
      <OrgnlTxId>TX-1</OrgnlTxId>
      <OrgnlUETR>5b0c1f6e-7a39-4d52-9c1e-3f8a2d64b701</OrgnlUETR>
      <TxSts>ACCP</TxSts>
      <InstgAgt><FinInstnId><ClrSysMmbId><MmbId>8</MmbId></ClrSysMmbId></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>
    </TxInfAndSts>
  </FIToFIPmtStsRpt>
</Document>
