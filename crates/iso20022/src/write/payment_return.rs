//! The pacs.004 that stands in for a return's own message.

use model::{Line, ReturnLabel};

use super::{Written, Xml, clearing_reference};
use crate::read::Labels;
use crate::{Currency, ids};

/// `labels` are those of the payment that is returned.
pub fn payment_return(
    posting: &Line,
    label: ReturnLabel,
    labels: &Labels,
    currency: &Currency,
) -> Written {
    let reference = clearing_reference(posting.transfer);
    let subject = ids::event_of_posting(posting);
    let header = |xml: &mut Xml| {
        xml.text("NbOfTxs", "1");
        xml.text("SttlmInf/SttlmMtd", "CLRG");
    };
    Xml::message("pacs.004.001.10", "PmtRtr", (&subject, posting.time), header, |xml| {
        xml.within("TxInf", |xml| {
            xml.text("RtrId", &format!("{:032x}", u128::from_be_bytes(label.return_id.0)));
            xml.original(posting.transfer, labels);
            xml.text("OrgnlClrSysRef", &reference);
            xml.money("RtrdIntrBkSttlmAmt", currency, posting.change.unsigned_abs());
            xml.optional("RtrRsnInf/Rsn/Cd", label.code.get());
        });
    })
}
