//! The features of queries, and the choice of views from logs and from honest and false reports.

mod features;
mod fixture;
mod logs;
mod reports;
