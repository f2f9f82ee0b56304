// SPDX-License-Identifier: LGPL-3.0-only
pragma solidity ^0.8.24;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";

/// @title Verifies a Keelhaul receipt
/// @notice A valid receipt proves that the operator owes a penalty unless the legs land. It does not prove that they did.
/// @dev Several signatures and proofs can be valid for one promise, so guard against replay by the promise's hash. A
/// transaction whose promise broke can get another, so guard by its `txHash` if it may count only once.
library Keelhaul {
    struct Leg {
        uint64 chainId;
        uint64 blockNumber;
        uint32 position;
        bytes32 txHash;
    }

    struct Promise {
        uint64 sequence;
        bytes32 requestId;
        address beneficiary;
        uint256 penalty;
        uint64 deadline;
        Leg[] legs;
    }

    struct Batch {
        uint64 epoch;
        uint64 firstSequence;
        uint32 count;
        bytes32 root;
    }

    struct Receipt {
        Promise statement; // `promise` in JSON, which is a reserved word here
        Batch batch;
        bytes32[] proof;
        bytes signature;
    }

    /// A promise has 1 to 16 legs, and a proof at most 32 hashes. Settlement would not take any other.
    error MalformedReceipt();
    error SequenceOutsideBatch();
    error InvalidProof();
    error UnknownSigner(address signer);

    bytes32 private constant DOMAIN_TYPE = keccak256("EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)");
    bytes32 private constant BATCH_TYPE = keccak256("Batch(uint64 epoch,uint64 firstSequence,uint32 count,bytes32 root)");
    bytes32 private constant LEG_TYPE = keccak256("Leg(uint64 chainId,uint64 blockNumber,uint32 position,bytes32 txHash)");
    bytes32 private constant PROMISE_TYPE = keccak256(
        "Promise(uint64 sequence,bytes32 requestId,address beneficiary,uint256 penalty,uint64 deadline,Leg[] legs)"
        "Leg(uint64 chainId,uint64 blockNumber,uint32 position,bytes32 txHash)"
    );

    /// @notice Takes `domain` of `keelhaul_network`. Its chain id is settlement's, not that of the chain this runs on.
    function domainSeparator(uint256 chainId, bytes32 salt) internal pure returns (bytes32) {
        return keccak256(abi.encode(DOMAIN_TYPE, keccak256("Keelhaul"), keccak256("1"), chainId, salt));
    }

    /// @notice Reverts unless one of `signers` made the promise on the network with that domain separator.
    function verify(Receipt calldata receipt, bytes32 domain, mapping(address => bool) storage signers)
        internal
        view
        returns (bytes32 promiseHash)
    {
        Promise calldata p = receipt.statement;
        Batch calldata batch = receipt.batch;
        if (p.legs.length == 0 || p.legs.length > 16 || receipt.proof.length > 32) revert MalformedReceipt();
        // Sorted pairs do not prove a leaf's index.
        if (p.sequence < batch.firstSequence || p.sequence - batch.firstSequence >= batch.count) revert SequenceOutsideBatch();

        promiseHash = hash(p);
        if (!MerkleProof.verifyCalldata(receipt.proof, batch.root, promiseHash)) revert InvalidProof();

        bytes32 digest = MessageHashUtils.toTypedDataHash(domain, keccak256(abi.encode(BATCH_TYPE, batch)));
        address signer = ECDSA.recoverCalldata(digest, receipt.signature);
        if (!signers[signer]) revert UnknownSigner(signer);
    }

    /// @notice The promise's EIP-712 hash, by which settlement and the oracles know it.
    function hash(Promise calldata p) internal pure returns (bytes32) {
        bytes32[] memory legs = new bytes32[](p.legs.length);
        for (uint256 i = 0; i < legs.length; i++) {
            legs[i] = keccak256(abi.encode(LEG_TYPE, p.legs[i]));
        }
        bytes32 legsHash = keccak256(abi.encodePacked(legs));
        return keccak256(abi.encode(PROMISE_TYPE, p.sequence, p.requestId, p.beneficiary, p.penalty, p.deadline, legsHash));
    }
}
