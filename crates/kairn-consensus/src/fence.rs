//! The I/O around [`kairn_coordinator::generations`]: the vector in each message, and its file.

use bytes::Bytes;
use kairn_coordinator::{
    generations::{Generation, GenerationVector, Generations, get_epoch},
    rejoin::compute_epoch,
};
use kairn_protocol::{ReplicaId, decode, encode};
use parking_lot::Mutex;
use tonic::{
    Code, Request, Status,
    metadata::{MetadataMap, MetadataValue},
    service::Interceptor,
};

use crate::{error::FatalError, lifecycle::Lifecycle, log::LogStore};

/// Carries the vector of a call and of its response. A refusal has it as its details.
const HEADER_NAME: &str = "kairn-generations-bin";

/// An encoded [`GenerationVector`]. An empty one claims no generation, as for a caller that is not verified yet.
#[derive(Clone, Default)]
pub(crate) struct EncodedVector(pub Bytes);

impl EncodedVector {
    pub fn from_metadata(metadata: &MetadataMap) -> Self {
        Self(metadata.get_bin(HEADER_NAME).and_then(|it| it.to_bytes().ok()).unwrap_or_default())
    }

    pub fn insert_header(&self, metadata: &mut MetadataMap) {
        metadata.insert_bin(HEADER_NAME, MetadataValue::from_bytes(&self.0));
    }
}

impl Interceptor for EncodedVector {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        self.insert_header(request.metadata_mut());
        Ok(request)
    }
}

/// The generation that a caller gives for itself.
pub(crate) struct Claim {
    /// It is above the known one.
    pub is_new: bool,
    pub is_from_other_epoch: bool,
    /// The caller's vector without its other entries.
    pub own_entry: EncodedVector,
}

pub(crate) struct Fence {
    state: Mutex<(Generations, EncodedVector)>,
    log: LogStore,
    pub lifecycle: Lifecycle,
}

impl Fence {
    pub fn new(generations: Generations, log: LogStore, lifecycle: Lifecycle) -> Self {
        let state = Mutex::new((generations, EncodedVector::default()));
        let fence = Self { state, log, lifecycle };
        fence.publish_change(&mut fence.state.lock());
        fence
    }

    /// The log's writer stores the vector before any later entry or vote. No answer waits for that: a
    /// replica that forgets the vector has acknowledged nothing since, and learns it again in Rejoin.
    fn publish_change(&self, (generations, encoded): &mut (Generations, EncodedVector)) {
        let bytes = encode(generations.get_vector());
        if encoded.0 != bytes {
            encoded.0 = bytes.into();
            // A writer that has stopped also fails every later write and flush.
            self.log.save_generations(generations.get_vector().clone()).ok();
        }
    }

    pub fn get_vector(&self) -> EncodedVector {
        self.state.lock().1.clone()
    }

    pub fn get_own_generation(&self) -> Generation {
        self.state.lock().0.get_own()
    }

    /// See [`Generations::accept_floors`].
    pub fn accept_floors(&self, generation: Generation) -> bool {
        self.state.lock().0.accept_floors(generation)
    }

    /// Returns what `vector`, of a call from `sender`, says of that process.
    pub fn read_claim(&self, sender: ReplicaId, vector: &EncodedVector) -> Option<Claim> {
        let vector: GenerationVector = decode(&vector.0).ok()?;
        let (generation, epoch) = (*vector.get(&sender)?, compute_epoch(self.log.get_vote().term));
        Some(Claim {
            is_new: self.state.lock().0.get_vector().get(&sender) < Some(&generation),
            is_from_other_epoch: get_epoch(&vector) != epoch,
            own_entry: EncodedVector(
                encode(&GenerationVector::from([(sender, generation)])).into(),
            ),
        })
    }

    /// Merges the `vector` of a message from `sender`. Fails if either process has been superseded.
    pub fn check_message(&self, sender: ReplicaId, vector: &[u8]) -> Result<(), Status> {
        let state = &mut *self.state.lock();
        let epoch = compute_epoch(self.log.get_vote().term);
        if epoch > state.0.get_epoch() {
            state.0.enter_epoch(epoch);
            self.publish_change(state);
        }
        if vector.is_empty() || vector == state.1.0 {
            return Ok(());
        }
        let vector: GenerationVector =
            decode(vector).map_err(|error| Status::invalid_argument(error.to_string()))?;
        if state.0.merge(sender, &vector).is_err() {
            self.lifecycle.fail(FatalError::Superseded { witness: sender });
            return Err(Status::aborted("this process has been superseded"));
        }
        self.publish_change(state);
        if state.0.is_current(sender, &vector) {
            return Ok(());
        }
        let message = format!("a newer process of replica {sender} has started");
        Err(Status::with_details(Code::FailedPrecondition, message, state.1.0.clone()))
    }
}
