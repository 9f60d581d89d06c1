//! Reference string, ceremony, hiding commitments and openings.
