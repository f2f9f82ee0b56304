// SPDX-License-Identifier: LGPL-3.0-only
pragma solidity ^0.8.26;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";
import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";
import {RLP} from "@openzeppelin/contracts/utils/RLP.sol";

/// @title Verifies a Keelhaul receipt, and what its legs pay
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
    /// The transaction's hash is not the leg's.
    error WrongTransaction();
    /// The transaction is not a legacy one with a chain id (EIP-155), nor of EIP-2930 or EIP-1559.
    error UnsupportedTransaction();
    error WrongChain();
    error WrongRecipient();
    error AmountTooLow(uint256 amount);

    bytes1 private constant ACCESS_LIST_TYPE = 0x01; // EIP-2930
    bytes1 private constant DYNAMIC_FEE_TYPE = 0x02; // EIP-1559
    bytes1 private constant RLP_LIST_PREFIX = 0xc0; // A legacy transaction has no type, and starts with this or more.
    uint256 private constant ENCODED_ADDRESS_BYTES = 21;
    uint256 private constant EIP155_V_OFFSET = 35; // v = 2 * chainId + 35 + parity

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

    /// @notice Reverts unless `transaction` is the leg's, and pays `recipient` at least `minAmount` wei on `chainId`.
    /// It says nothing of the receipt: take the leg from one that `verify` has accepted.
    /// @param transaction The signed transaction, as `eth_sendRawTransaction` takes it.
    /// @return amount The transaction's value. Tokens that its data may move do not count.
    function verifyPayment(Leg calldata leg, bytes calldata transaction, uint64 chainId, address recipient, uint256 minAmount)
        internal
        pure
        returns (uint256 amount)
    {
        if (keccak256(transaction) != leg.txHash) revert WrongTransaction();
        (uint256 signedChainId, Memory.Slice to, Memory.Slice value) = decodeTransaction(transaction);
        if (leg.chainId != chainId || signedChainId != chainId) revert WrongChain();

        // A contract's creation has an empty recipient, which RLP.readAddress would read as the zero address.
        bool hasRecipient = Memory.length(to) == ENCODED_ADDRESS_BYTES;
        if (!hasRecipient || RLP.readAddress(to) != recipient) revert WrongRecipient();

        amount = RLP.readUint256(value);
        if (amount < minAmount) revert AmountTooLow(amount);
    }

    /// @dev Returns the chain that a transaction was signed for, and two of its fields, which are still encoded.
    function decodeTransaction(bytes calldata transaction)
        private
        pure
        returns (uint256 chainId, Memory.Slice to, Memory.Slice value)
    {
        if (transaction.length == 0) revert UnsupportedTransaction();
        Memory.Slice[] memory fields;
        if (transaction[0] == DYNAMIC_FEE_TYPE) {
            // chainId, nonce, maxPriorityFeePerGas, maxFeePerGas, gas, to, value, data, accessList, yParity, r, s
            fields = decodeFields(transaction[1:], 12);
            return (RLP.readUint256(fields[0]), fields[5], fields[6]);
        }
        if (transaction[0] == ACCESS_LIST_TYPE) {
            // chainId, nonce, gasPrice, gas, to, value, data, accessList, yParity, r, s
            fields = decodeFields(transaction[1:], 11);
            return (RLP.readUint256(fields[0]), fields[4], fields[5]);
        }
        if (transaction[0] < RLP_LIST_PREFIX) revert UnsupportedTransaction();
        // nonce, gasPrice, gas, to, value, data, v, r, s
        fields = decodeFields(transaction, 9);
        uint256 v = RLP.readUint256(fields[6]);
        if (v < EIP155_V_OFFSET) revert UnsupportedTransaction();
        return ((v - EIP155_V_OFFSET) / 2, fields[3], fields[4]);
    }

    function decodeFields(bytes calldata list, uint256 count) private pure returns (Memory.Slice[] memory fields) {
        fields = RLP.decodeList(list);
        if (fields.length != count) revert UnsupportedTransaction();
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
