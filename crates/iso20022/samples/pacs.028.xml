<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03">
  <FIToFIPmtStsReq>
    <GrpHdr><MsgId>QUERY-1</MsgId><CreDtTm>2026-01-05T09:30:25Z</CreDtTm></GrpHdr>
    <TxInf>
      <OrgnlTxId>TX-1</OrgnlTxId>
      <OrgnlUETR>5b0c1f6e-7a39-4d52-9c1e-3f8a2d64b701</OrgnlUETR>
    </TxInf>
  </FIToFIPmtStsReq>
</Document>
