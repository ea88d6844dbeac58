<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10">
  <PmtRtr>
    <GrpHdr>
      <MsgId>RETURN-1</MsgId>
      <CreDtTm>2026-01-06T11:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>RTR-1</RtrId>
      <OrgnlTxId>TX-1</OrgnlTxId>
      <OrgnlUETR>5b0c1f6e-7a39-4d52-9c1e-3f8a2d64b701</OrgnlUETR>
      <RtrdIntrBkSttlmAmt Ccy="EUR">2.50</RtrdIntrBkSttlmAmt>
      <InstgAgt><FinInstnId><ClrSysMmbId><MmbId>8</MmbId></ClrSysMmbId></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>
      <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
